/* The bounds, and all that the model remembers. */

#ifndef SEATS
#define SEATS 3 /* That ever exist. */
#endif
#ifndef FOUNDERS
#define FOUNDERS SEATS /* In the group at the start, led by seat 0 in epoch 1. */
#endif
#ifndef EPOCHS
#define EPOCHS 3
#endif
#ifndef RECORDS
#define RECORDS 2 /* Ordinary records, over all epochs. Each epoch's first is extra. */
#endif
#ifndef CHANGES
#define CHANGES 0 /* Records that change the seats, over all epochs. A whole change takes two. */
#endif
#ifndef W
#define W 1
#endif
#ifndef JUMP
#define JUMP 1 /* How far one record may move the head. */
#endif
#ifndef AHEAD
#define AHEAD 1 /* How far past the head an input may be stamped. */
#endif
#ifndef INPUT
#define INPUT 1 /* 0 leaves the input out. */
#endif
#ifndef EARLY_SEAL
#define EARLY_SEAL 0 /* 1 lets a tick be sealed before its window closes. */
#endif
#ifndef PULSES
#define PULSES 0 /* 1 makes support a step of its own. With 0 it comes with each pledge, as early as it can. */
#endif
#ifndef HEADS
#define HEADS 0 /* 1 has a release name the last head that was published. */
#endif
#ifndef ANY_CHANGE
#define ANY_CHANGE 0 /* 1 lets a change lead to any seats. With 0 it replaces or removes one. */
#endif
#ifndef BEQUESTS
#define BEQUESTS 0 /* 1 lets a pair's authority die and leave the match to its standby, which costs a change. */
#endif
#ifndef OWN_HEIRS
#define OWN_HEIRS 0 /* 1 lets a pair's authority that has stepped down go on alone, which costs a change. */
#endif
#ifndef RECALLS
#define RECALLS 0 /* With DRAINS, 1 begins with a last seat that was dropped unheard, and may be seated again. */
#endif
#ifndef DRAINS
#define DRAINS 0 /* 1 lets an authority let seats go. */
#endif
#ifndef ROLL_CALLS
#define ROLL_CALLS 0 /* 1 lets any seats die at once, after which one that is left calls the roll. */
#endif
#ifndef CANDIDATES
#define CANDIDATES 31 /* One bit for each seat that may stand. */
#endif

#define LOG_MAX (EPOCHS + RECORDS + CHANGES)
#define NONE 0 /* No input: the first tick is 1. */

#define min(a, b) ((a) < (b) -> (a) : (b))
#define max(a, b) ((a) > (b) -> (a) : (b))
#define choose(into, low, high) select(into : (low) .. (high)); skip /* A loop may not end in a d_step. */
#define bit_of(s) (1 << (s))
#define has(set, s) (((set) >> (s)) & 1)
#define size(set) (has(set, 0) + has(set, 1) + has(set, 2) + has(set, 3) + has(set, 4))
#define is_majority(set, members) (2 * size((set) & (members)) > size(members))
#define is_quorum(set, record) \
  (is_majority(set, record.members) && (record.former == 0 || is_majority(set, record.former)))

/* A record holds the match as it stands after it, so what it did is its difference from the last. */
typedef Record {
  unsigned epoch : 3;
  unsigned members : 5;
  unsigned former : 5; /* During a change of seats, those before it. */
  unsigned head : 5;
  unsigned sealed : 5;
  unsigned input : 5 /* The tick at which the input is applied. */
}

/* An epoch has one authority, whose log only grows. That log outlives it and stands for the network:
 * any prefix is an append that may reach any seat at any later time, once, often or never. */
typedef Office {
  Record log[LOG_MAX];
  byte length;
  byte committed;
  byte acked[SEATS]; /* The longest prefix that each seat has accepted; the authority hears later. */
  byte granted;      /* The seats whose support has not yet run out. */
  bool released;     /* The authority, or the watcher of its dead process, has said that nobody need wait. */
  byte published;    /* The head that a release names. */
#if DRAINS
  byte answered;     /* The seats that hold a record of this epoch which seats them. */
  byte let_go;       /* Those that have been sent a dismissal, which may reach them at any later time. */
#endif
  bool over
}

mtype = { STANDBY, CANDIDATE, AUTHORITY }

typedef Seat {
  mtype role = STANDBY;
  byte epoch;
  bool voted;
  byte pledged;    /* The epoch whose lease its trunk's pulses renew, or 0. */
  byte votes;      /* A candidate's supporters. */
  byte last_epoch; /* Its log is the first `length` records of this epoch's. */
  byte length
}

Office offices[EPOCHS];
Seat seats[SEATS];
byte records_left = RECORDS;
byte changes_left = CHANGES;
unsigned gone : 5;     /* The seats that have died or left. */
#if RECALLS
bool turned_away;      /* The seat that was dropped unheard has since been heard. */
#endif
unsigned spare : 5;    /* The one that a roll call has found to be of no use. */
byte bequests[SEATS];  /* The seats that have left each one the match. */
byte bequeathed_in;
byte own_heirs;        /* The seats that every quorum needed when they led, and that have followed nobody since. */
#define forfeit(s) own_heirs = own_heirs & ~bit_of(s)

#define office(e) offices[(e) - 1]
#define record(e, index) office(e).log[(index) - 1]
#define last_record(s) record(seats[s].last_epoch, seats[s].length)
#define own_office(s) office(seats[s].epoch)
#define own_record(s, index) record(seats[s].epoch, index)

/* Scratch inside one indivisible step. */
hidden byte i;
hidden byte set;
hidden byte least_head;
