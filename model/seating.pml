/* Changes to any seats, the rules for pairs, and the ways in which a seat goes for good. */

#define is_pair(record) (record.former == 0 && size(record.members) == 2)
#define seats_of(record) (record.members | record.former)

/* A pair, or one in the making. */
#define shrinks(record) (size(record.former) == 3 && (record.members & ~record.former) == 0)
#define swaps(record) (size(record.members) == 2 && size(record.former) == 2 && size(seats_of(record)) == 3)
#define moves(record) (size(record.members) == 1 && size(record.former) == 1)
#define is_moving(s) (seats[s].length > 0 && moves(last_record(s)) && has(seats_of(last_record(s)), s))
#define has_partner(s) (is_moving(s) || is_one_of_two(s))
#define is_one_of_two(s) \
  (seats[s].length > 0 && size(last_record(s).members) == 2 && \
   ((swaps(last_record(s)) && has(seats_of(last_record(s)), s)) || \
    (has(last_record(s).members, s) && \
     (last_record(s).former == 0 || last_record(s).former == bit_of(s) || shrinks(last_record(s))))))
#define partners_bit(s) \
  (((swaps(last_record(s)) && has(last_record(s).former, s)) || (is_moving(s) && has(last_record(s).members, s)) -> \
    last_record(s).former : last_record(s).members) & ~bit_of(s))
#define is_newcomer(s) (swaps(last_record(s)) && !has(last_record(s).former, s))

#if defined(THIRD_NEEDS_BOTH)
#define takes_one_step(record, next) false
#elif defined(GROW_AT_ONCE)
#define takes_one_step(record, next) ((record.members & ~(next)) == 0)
#else
#define takes_one_step(record, next) (is_pair(record) && size(next) == 3 && (record.members & ~(next)) == 0)
#endif

/* Three seats become two only if the partner knows of the three, and so of no earlier pair. Likewise for a lone
 * seat's heir. */
#define is_behind(s, next, other) ((other) != (s) && has(next, other) && \
   (seats[other].last_epoch != seats[s].epoch || seats[other].length < seats[s].length))
#ifdef SHRINK_ON_TRUST
#define may_shrink_to(s, next) true
#else
#define may_shrink_to(s, next) \
  (!BEQUESTS || (size(last_record(s).members) != 1 && (size(next) != 2 || size(last_record(s).members) != 3)) || \
   !(is_behind(s, next, 0) || is_behind(s, next, 1) || is_behind(s, next, SEATS - 1)))
#endif

/* Sites, grades and the turns of drains only choose `next`. It may have a seat that was in the group before and
 * has kept its log, as a benched one has. During a change it is the half to keep. */
inline change_to(s, next) {
  set = last_record(s).members;
  if
  :: last_record(s).former != 0 && has(next, s) && (next == set || next == last_record(s).former) ->
    set = 0;
    log_seats(s, next, set)
  :: last_record(s).former == 0 && next != set && may_shrink_to(s, next) ->
    set = (takes_one_step(last_record(s), next) -> 0 : set);
    log_seats(s, next, set);
    check(5, third_needs_no_standby,
          !is_pair(own_record(s, seats[s].length - 1)) || size(next) != 3 || size(seats_of(last_record(s))) != 3 ||
          is_quorum((next & ~own_record(s, seats[s].length - 1).members) | bit_of(s), last_record(s)))
  :: else
  fi
}

inline log_seats(s, new_seats, former_seats) {
  changes_left--;
  append(s);
  last_record(s).members = new_seats;
  last_record(s).former = former_seats;
  own_heirs = own_heirs & ~(has_partner(s) -> 0 : bit_of(s))
}

/* It takes no further step. What it has sent is still on the network. */
inline go(s) {
  enter_epoch(s, 0);
  seats[s].last_epoch = 0;
  seats[s].length = 0;
  gone = gone | bit_of(s)
}

/* Bequests. */

/* No quorum can do without the authority. */
#define holds_last_seats(s, other) \
  ((other) != (s) && has(seats_of(last_record(s)), other) && own_office(s).acked[other] == seats[s].length)
#ifdef NEEDED_AT_ONCE
#define is_needed_by_all(s) (is_serving(s) && has_partner(s))
#else
#define is_needed_by_all(s) \
  (is_serving(s) && has_partner(s) && \
   (!shrinks(last_record(s)) || holds_last_seats(s, 0) || holds_last_seats(s, 1) || holds_last_seats(s, SEATS - 1)))
#endif

#ifdef BEQUEST_OUTLIVES_PAIR
#define bequeaths(s) (leads(s) && is_pair(own_record(s, 1)))
#else
#define bequeaths(s) ((leads(s) || has(own_heirs, s)) && has_partner(s) && (is_moving(s) || last_record(s).former != bit_of(s)) && !is_newcomer(s))
#endif

inline bequeath(s) {
  for (i : 0 .. SEATS - 1) { bequests[i] = bequests[i] | (has(partners_bit(s), i) -> bit_of(s) : 0) }
  bequeathed_in = max(bequeathed_in, seats[s].last_epoch);
#ifdef BEQUEST_OF_THE_LIVING
  step_down(s)
#else
  go(s)
#endif
}

#ifdef HEIR_OF_SILENCE
#define has_bequest(s) has_partner(s)
#else
#define has_bequest(s) (has_partner(s) && (bequests[s] & partners_bit(s)) != 0 && seats[s].epoch >= bequeathed_in)
#endif

/* It needs no vote. */
inline inherit(s) {
  stand(s);
  take_office(s);
  resume(s);
  make_will(s)
}

/* A draining seat that nobody can replace is let go. Here it may stay in the seating, where the code takes it
 * out first, by a change like any other. */

#define UNHEARD FOUNDERS

#if defined(LET_GO_ON_TRUST)
#define has_answered(s, other) true
#elif defined(RECALLED_IS_TRUSTED)
#define has_answered(s, other) (has(own_office(s).answered, other) || other == UNHEARD)
#else
#define has_answered(s, other) has(own_office(s).answered, other)
#endif

#ifdef LET_GO_FORGETS
#define is_counted_on(s, other) has_answered(s, other)
#else
#define is_counted_on(s, other) (has_answered(s, other) && !has(own_office(s).let_go, other))
#endif

inline let_leave(s, leaver) {
  set = bit_of(s);
  for (i : 0 .. SEATS - 1) { set = set | (i != leaver && is_counted_on(s, i) -> bit_of(i) : 0) }
  if
  :: leaver != s && has(last_record(s).members, leaver) && is_quorum(set, last_record(s)) ->
    own_office(s).let_go = own_office(s).let_go | bit_of(leaver)
  :: else
  fi
}

/* The seat that was dropped unheard takes the place of one that is let go, under any authority. It may be dead.
 * The code dismisses the leaver only once the change has committed, which removes runs. */
hidden byte recalled_seats;
inline recall(s, leaver) {
  recalled_seats = last_record(s).members;
  if
  :: last_record(s).former == 0 && has(own_office(s).let_go, leaver) && !has(recalled_seats, UNHEARD) ->
    recalled_seats = (recalled_seats & ~bit_of(leaver)) | bit_of(UNHEARD)
  :: else
  fi;
  change_to(s, recalled_seats)
}

/* A later authority may have let another seat go on the strength of this one. */
#ifdef DISMISSAL_NEVER_STALE
#define is_dismissed_by(s, e) has(office(e).let_go, s)
#else
#define is_dismissed_by(s, e) (has(office(e).let_go, s) && seats[s].last_epoch <= (e))
#endif

inline leave(s) {
  go(s);
  check(5, drains_leave_a_quorum, is_quorum(~gone, record(agreed_epoch, agreed_length)))
}

/* The committed record `index` of epoch `e` has no place for the seat, which is told so at any later time. It
 * cannot tell how much later, since its clock may have stood still. */
#ifdef DISMISS_THE_UNHEARD
#define is_told(s) true
#else
#define is_told(s) (s != UNHEARD || turned_away)
#endif

#define is_removed_by(s, e, index) \
  (index <= office(e).committed && !has(seats_of(record(e, index)), s) && is_told(s) && \
   seats[s].last_epoch <= (e) && seats[s].length <= (index))

/* One that has been heard can be asked for a new seat. One that has not must still have its old one. */
inline leave_removed(s) {
  go(s);
  check(5, recalled_seat_is_there, turned_away || !has(record(agreed_epoch, agreed_length).members, s))
}

/* A roll call sees every seat at one instant, at which none leads or stands. One that it finds spare stays in
 * the model, to show that it is of no use. */
#ifdef ROLL_CALL_OF_ONE
#define is_called(s, other) ((other) == (s))
#else
#define is_called(s, other) true
#endif

hidden byte called;
hidden byte is_needed;
inline call_roll(s, dead) {
  is_needed = has(dead, s);
  for (called : 0 .. SEATS - 1) {
    set = 0;
    for (i : 0 .. SEATS - 1) { set = set | (is_as_complete(called, i) -> bit_of(i) : 0) }
    is_needed = is_needed || (seats[called].role != STANDBY && !has(dead, called));
    is_needed = is_needed || (is_called(s, called) && seats[called].length > 0 &&
                              has(seats_of(last_record(called)), s) && is_quorum(set & ~dead, last_record(called)))
  }
  for (called : 0 .. SEATS - 1) {
    if
    :: !is_needed && has(dead, called) -> go(called)
    :: else
    fi
  }
  spare = (is_needed -> 0 : bit_of(s))
}
