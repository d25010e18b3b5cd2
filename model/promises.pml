/* What players have been shown, and the promises about it. ONLY=n checks promise n alone. */

#ifndef ONLY
#define ONLY 0
#endif

byte acknowledged; /* The tick named by the input's verdict. */
byte shown_head;
byte shown_input;
byte shown_confirmed;
byte agreed_epoch = 1; /* The longest prefix ever committed. */
byte agreed_length = 1;

/* Spin quotes a failed assertion, so each is made through a variable that names it. */
hidden byte promise_1_once;
hidden byte promise_2_window;
hidden byte promise_3_one_history;
hidden byte promise_4_window;
hidden byte promise_4_order;
hidden byte one_authority_per_epoch;
hidden byte committed_logs_agree;
hidden byte third_needs_no_standby;
hidden byte drains_leave_a_quorum;
hidden byte recalled_seat_is_there;
hidden byte spare_is_not_needed;
hidden byte goal_is_never_reached;

#define check(number, name, condition) name = (ONLY != 0 && ONLY != number) || (condition); assert(name)

/* With one input, the state of a tick is whether, and when, that input was applied up to it. */
#define state_at(tick, input) ((input) <= (tick) -> (input) : NONE)
#define same_through(tick, a, b) (state_at(tick, a) == state_at(tick, b))

hidden byte frame_head;
hidden byte frame_input;
hidden byte frame_confirmed;
hidden byte frame_verdict; /* The tick at which the frame says that the input was applied. */

inline show_frame() {
  check(1, promise_1_once, acknowledged == NONE || state_at(frame_head, frame_input) == acknowledged);
  check(3, promise_3_one_history, same_through(min(frame_confirmed, shown_confirmed), frame_input, shown_input));
  check(4, promise_4_window, same_through(min(frame_head, shown_head - W - 1), frame_input, shown_input));
  check(4, promise_4_order, frame_confirmed >= shown_confirmed && frame_head >= shown_head);
  acknowledged = (acknowledged == NONE -> frame_verdict : acknowledged);
  shown_head = frame_head;
  shown_input = state_at(frame_head, frame_input);
  shown_confirmed = frame_confirmed
}

/* Promise 3 as the standbys see it: they replay whatever is committed. */
inline note_commit(s, count) {
  i = min(count, agreed_length);
  check(3, committed_logs_agree, own_record(s, i).epoch == record(agreed_epoch, i).epoch);
  if
  :: count > agreed_length -> agreed_epoch = seats[s].epoch; agreed_length = count
  :: else
  fi
}
