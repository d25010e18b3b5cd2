/* One match's group of seats. README.md says what is modelled, and `check` runs it. */

#include "state.pml"
#include "promises.pml"
#include "group.pml"
#include "match.pml"
#include "seating.pml"

#define leads(s) (seats[s].role == AUTHORITY)
#define is_member(s) (seats[s].length > 0 && has(last_record(s).members | last_record(s).former, s))

/* With -DGOAL=one of these, the search fails if it can get there. */
#define THIRD_AUTHORITY_ACKNOWLEDGES (agreed_epoch == 3 && office(2).length > 0 && acknowledged != NONE)
#define HEIR_REWINDS (agreed_epoch == 2 && record(2, 2).head > 0 && record(2, 2).input == NONE && acknowledged == 1)
#define NEW_SEAT_LEADS (leads(3) && is_serving(3) && !has(last_committed(3).members | last_committed(3).former, 0))
#define SMALLER_GROUP_SERVES (leads(1) && is_serving(1) && size(last_committed(1).members | last_committed(1).former) == 3)
#define SOLE_HEIR_GROWS (bequests[1] != 0 && leads(1) && is_serving(1) && last_committed(1).members == 6)

/* Each option is one indivisible step. A seat that is dead, paused or cut off is one that is not chosen. */
proctype seat(byte me) {
  byte a, b;
end:
  do
  :: atomic {
      !has(gone, me);
      if
      :: /* An append arrives. */
        choose(a, 1, EPOCHS);
        if
        :: office(a).length > 0 && !(spare != 0 && office(a).over) && passes_fence(me, a) && !(leads(me) && seats[me].epoch == a) ->
          choose(b, 1, office(a).length);
          d_step { accept_append(me, a, b) }
        :: else
        fi

      :: !leads(me) && is_member(me) && has(CANDIDATES, me) && seats[me].epoch < EPOCHS ->
        d_step { stand(me) }

      :: /* It votes, asked or not. An authority that does so steps down. */
        choose(a, 0, SEATS - 1);
        if
        :: a != me && seats[a].role == CANDIDATE && has_vote(me, seats[a].epoch) ->
          d_step { vote(me, a) }
        :: else
        fi

      :: seats[me].role == CANDIDATE -> /* Only part of a voter's longer log arrives. */
        choose(a, 0, SEATS - 1);
        if
        :: seats[a].epoch == seats[me].epoch && seats[a].last_epoch < seats[me].epoch && !is_as_complete(me, a) ->
          choose(b, 1, seats[a].length);
          d_step { take_records(me, seats[a].last_epoch, b) }
        :: else
        fi

      :: PULSES && seats[me].pledged != 0 && is_in_office(seats[me].pledged) ->
        d_step { renew_support(me) }

      :: seats[me].role == CANDIDATE && is_member(me) && is_quorum(seats[me].votes, last_record(me)) ->
        d_step {
          check(5, spare_is_not_needed,
                !is_quorum(~gone, last_record(me)) || is_quorum(~(gone | spare), last_record(me)));
          take_office(me);
          resume(me);
          make_will(me)
        };
        play(me, a)

      :: leads(me) && records_left > 0 ->
        choose(a, 0, JUMP);
        d_step { records_left--; append(me); last_record(me).head = last_record(me).head + a };
        play(me, a)

      :: leads(me) && own_office(me).committed < seats[me].length ->
        choose(a, own_office(me).committed + 1, seats[me].length);
        d_step { try_commit(me, a) }

      :: !ANY_CHANGE && !RECALLS && leads(me) && changes_left > 0 && may_change_seats(me) ->
        choose(a, 0, SEATS - 1);
        d_step { change_seats(me, a) }

      :: leads(me) -> /* It hands off, or gives up, or its process dies and the watcher says so. */
        d_step { step_down(me) }

#if ANY_CHANGE
      :: leads(me) && changes_left > 0 && may_change_seats(me) ->
        choose(a, 1, bit_of(SEATS) - 1);
        d_step { change_to(me, a) }
#endif

#if BEQUESTS
      :: bequeaths(me) ->
        d_step { bequeath(me) }

      :: !leads(me) && has_bequest(me) && has(CANDIDATES, me) && seats[me].epoch < EPOCHS && changes_left > 0 ->
        d_step { inherit(me) };
        play(me, a);
        d_step { log_seats(me, bit_of(me), 0) } /* Before anything of its own has committed. */
#endif

#if OWN_HEIRS
      :: leads(me) && is_needed_by_all(me) ->
        own_heirs = own_heirs | bit_of(me)

      :: leads(me) && has(own_heirs, me) && has_partner(me) && changes_left > 0 ->
        if
        :: d_step { log_seats(me, bit_of(me), 0) }
        :: shrinks(last_record(me)) -> d_step { a = last_record(me).former; log_seats(me, a, 0) }
        :: swaps(last_record(me)) ->
          choose(a, 0, SEATS - 1);
          if
          :: holds_last_seats(me, a) -> d_step { log_seats(me, bit_of(me) | bit_of(a), 0) }
          :: else
          fi
        fi

      :: has(own_heirs, me) && has_partner(me) && seats[me].epoch < EPOCHS && changes_left > 0 ->
        d_step { inherit(me) };
        play(me, a);
        d_step { log_seats(me, bit_of(me), 0) }
#endif

#if DRAINS
      :: leads(me) && may_change_seats(me) && last_record(me).former == 0 ->
        choose(a, 0, SEATS - 1);
        d_step { let_leave(me, a) }

      :: !leads(me) ->
        choose(a, 1, EPOCHS);
        if
        :: is_dismissed_by(me, a) -> d_step { leave(me) }
        :: else
        fi
#endif

#if RECALLS
      :: leads(me) && changes_left > 0 && may_change_seats(me) ->
        choose(a, 0, SEATS - 1);
        d_step { recall(me, a) }

      :: me == UNHEARD && !leads(me) && changes_left == CHANGES -> /* Its doubts reach a seat. */
        turned_away = true

      :: !leads(me) ->
        choose(a, 1, EPOCHS);
        choose(b, 1, LOG_MAX);
        if
        :: is_removed_by(me, a, b) -> d_step { leave_removed(me) }
        :: else
        fi
#endif

#if ROLL_CALLS
      :: spare == 0 && !leads(me) && seats[me].length > 0 ->
        choose(a, 0, bit_of(SEATS) - 1);
        d_step { call_roll(me, a) }
#endif

#ifdef NOTICE_OF_A_PAUSE
      :: leads(me) -> /* The watcher takes a paused process for a dead one. */
        own_office(me).released = true
#endif

#ifdef SEAT_REOCCUPIED
      :: !leads(me) -> /* Its relay restarts, and comes back to the same seat with nothing. */
        d_step { wait_out_lease(me); enter_epoch(me, 0); seats[me].last_epoch = 0; seats[me].length = 0 }
#endif
      fi;
      d_step {
        publish();
#ifdef GOAL
        goal_is_never_reached = !(GOAL);
        assert(goal_is_never_reached);
#endif
        a = 0;
        b = 0
      }
    }
  od
}

init {
  byte s;
  atomic {
    record(1, 1).epoch = 1;
    record(1, 1).members = bit_of(FOUNDERS) - 1;
    office(1).length = 1;
    office(1).committed = 1;
    seats[0].role = AUTHORITY;
    for (s : 0 .. SEATS - 1) { office(1).acked[s] = 1 }
    for (s : 0 .. FOUNDERS + RECALLS - 1) {
      seats[s].epoch = 1;
      seats[s].voted = true;
      seats[s].last_epoch = 1;
      seats[s].length = 1
    }
#if RECALLS
    if
    :: gone = bit_of(UNHEARD)
    :: skip
    fi;
#endif
    for (s : 0 .. SEATS - 1) { run seat(s) }
  }
}
