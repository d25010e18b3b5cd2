/* What an authority logs and publishes: ticks, the gate, takeover and handoff. */

/* Fills the new record. The input, if it is still undecided, may go to any tick that is not sealed:
 * that covers one that is early, late, moved, or kept by a standby. Then the window closes behind the
 * head, and ticks may be sealed sooner. */
inline play(s, choice) {
  if
  :: INPUT && last_record(s).input == NONE && last_record(s).sealed < last_record(s).head + AHEAD ->
    choose(choice, last_record(s).sealed + 1, last_record(s).head + AHEAD);
    last_record(s).input = choice
  :: true
  fi;
  last_record(s).sealed = max(last_record(s).sealed, last_record(s).head - W - 1);
  if
  :: EARLY_SEAL && last_record(s).sealed < last_record(s).head ->
    choose(choice, last_record(s).sealed + 1, last_record(s).head);
    last_record(s).sealed = choice
  :: true
  fi
}

#if defined(RESUME_AT_NEXT_TICK)
#define TAKEOVER_JUMP 1
#elif defined(RESUME_A_TICK_EARLY)
#define TAKEOVER_JUMP W
#else
#define TAKEOVER_JUMP (W + 1)
#endif

/* An epoch's first record. After a handoff the window is intact. Otherwise the predecessor may have
 * published as far as the gate let it, so all that the log covers is sealed and the head jumps there. */
inline resume(s) {
  set = last_record(s).handoff;
  append(s);
  if
  :: !set ->
#ifndef TAKEOVER_LEAVES_WINDOW
    last_record(s).sealed = last_record(s).head;
#endif
    last_record(s).head = last_record(s).head + TAKEOVER_JUMP
  :: else
  fi
}

inline hand_off(s) {
  append(s);
  last_record(s).handoff = true;
#ifdef HANDOFF_RESUMES
  own_office(s).released = true
#else
  step_down(s)
#endif
}

#ifdef TOUCH_OWN_TICK_ONLY
#define first_new_tick(s, index) own_record(s, index).head
#else
#define first_new_tick(s, index) (own_record(s, (index) - 1).head + 1)
#endif

/* The newest head such that every record that touches a tick before `head - W` is committed. */
inline apply_gate(s) {
  frame_head = last_record(s).head;
#ifndef NO_GATE
  for (i : own_office(s).committed + 1 .. seats[s].length) {
    if
    :: own_record(s, i).head != own_record(s, i - 1).head -> frame_head = min(frame_head, first_new_tick(s, i) + W)
    :: else
    fi;
#ifndef INPUTS_TOUCH_NOTHING
    if
    :: own_record(s, i).input != own_record(s, i - 1).input -> frame_head = min(frame_head, own_record(s, i).input + W)
    :: else
    fi
#endif
  }
#endif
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
      apply_gate(publisher);
      frame_input = last_record(publisher).input;
      frame_confirmed = min(frame_head, last_committed(publisher).sealed);
      frame_verdict = state_at(frame_head, decided_input(publisher));
      show_frame()
    :: else
    fi
  }
}
