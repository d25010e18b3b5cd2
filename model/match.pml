/* What an authority logs and publishes: ticks, the gate, and what a successor inherits. */

#ifndef REACH
#define REACH (W + 1) /* How far a published head may be past the committed one. */
#endif

/* The gate: the newest head that may be published while `record` is the last that is committed. Publishing
 * a head fixes the ticks before its window, and the first term keeps those among the sealed ones. */
#if defined(NO_GATE)
#define horizon(record) 31 /* No tick is later. */
#elif defined(GATE_IGNORES_SEAL)
#define horizon(record) (record.head + REACH)
#elif defined(GATE_A_TICK_WIDER)
#define horizon(record) min(record.sealed + W + 2, record.head + REACH)
#else
#define horizon(record) min(record.sealed + W + 1, record.head + REACH)
#endif

/* An epoch's first record. It seals nothing and skips no tick, so the successor has its log's whole window. */
inline resume(s) {
  append(s);
#ifdef TAKEOVER_SEALS_ITS_LOG
  last_record(s).sealed = last_record(s).head;
#endif
  check(2, promise_2_window, last_record(s).sealed == own_record(s, seats[s].length - 1).sealed)
}

#ifdef ANY_RELEASE_BOUNDS
#define is_bound_by(e, inherited) true
#else
#define is_bound_by(e, inherited) ((e) >= (inherited))
#endif

/* Sets `least_head` to the newest head that an earlier authority can have published. The log gives a bound. A
 * release gives a better one, unless the log shows a later authority than the one that made it. */
hidden byte inherited;
inline find_least_head(s) {
  least_head = 0;
  inherited = 0;
#if !defined(PUBLISH_AT_ONCE) && !defined(NO_GATE)
  for (i : 1 .. seats[s].length) {
    if
    :: own_record(s, i).epoch < seats[s].epoch ->
      least_head = horizon(own_record(s, i));
      inherited = own_record(s, i).epoch
    :: else
    fi
  }
  for (i : 1 .. seats[s].epoch - 1) {
    if
    :: HEADS && office(i).released && is_bound_by(i, inherited) -> least_head = min(least_head, office(i).published)
    :: else
    fi
  }
#endif
}

/* What a new authority's will says, before it has published anything. */
inline make_will(s) {
#ifndef WILL_FORGETS_PREDECESSOR
  find_least_head(s);
  own_office(s).published = HEADS * least_head
#else
  skip
#endif
}

/* Fills the new record. The input, if it is still undecided, may go to any tick that is not sealed:
 * that covers one that is early, late, moved, or kept by a standby. Then the window closes behind the
 * head, and ticks may be sealed sooner. */
inline play(s, choice) {
  if
  :: own_record(s, seats[s].length - 1).epoch < seats[s].epoch -> /* The outage may have been long. */
    d_step { last_record(s).head = last_record(s).head + REACH }
  :: true
  fi;
  if
  :: INPUT && last_record(s).input == NONE && last_record(s).sealed < last_record(s).head + AHEAD ->
    choose(choice, last_record(s).sealed + 1, last_record(s).head + AHEAD);
    last_record(s).input = choice
  :: true
  fi;
  last_record(s).sealed = max(last_record(s).sealed, last_record(s).head - W);
  if
  :: EARLY_SEAL && last_record(s).sealed < last_record(s).head ->
    choose(choice, last_record(s).sealed + 1, last_record(s).head);
    last_record(s).sealed = choice
  :: true
  fi
}

#define last_committed(s) own_record(s, own_office(s).committed)

#ifdef VERDICT_BEFORE_COMMIT
#define decided_input(s) last_record(s).input
#else
#define decided_input(s) last_committed(s).input
#endif

hidden byte publisher;

/* Whoever may publish does, after every step. A frame only adds obligations, so a run in which some
 * are lost or skipped breaks no promise that this one keeps. */
inline publish() {
  for (publisher : 0 .. SEATS - 1) {
    if
    :: seats[publisher].role == AUTHORITY && is_serving(publisher) && holds_lease(publisher) ->
      find_least_head(publisher);
      frame_head = min(last_record(publisher).head, horizon(last_committed(publisher)));
      frame_input = last_record(publisher).input;
      frame_confirmed = min(frame_head, last_committed(publisher).sealed);
      frame_verdict = state_at(frame_head, decided_input(publisher));
      if
      :: frame_head >= least_head ->
#ifdef WILL_WRITTEN_LATE
        own_office(publisher).published = max(own_office(publisher).published, HEADS * (frame_head - 1));
#else
        own_office(publisher).published = max(own_office(publisher).published, HEADS * frame_head);
#endif
        show_frame()
      :: else
      fi
    :: else
    fi
  }
}
