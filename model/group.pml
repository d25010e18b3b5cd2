/* Replication, the fence, support, succession and changes of seats. */

/* An authority that steps down releases its lease, and never publishes in that epoch again. A notice of its
 * death says the same. Either stays on the network for good, so it may be late, repeated or lost. */
inline step_down(s) {
  if
  :: seats[s].role == AUTHORITY ->
    own_office(s).released = true;
    own_office(s).over = true;
    own_office(s).committed = 0;
    own_office(s).granted = 0;
#if DRAINS
    own_office(s).answered = 0;
#endif
    for (i : 0 .. SEATS - 1) { own_office(s).acked[i] = 0 }
  :: else
  fi;
  seats[s].role = STANDBY;
  seats[s].votes = 0
}

/* A seat that enters an epoch ends the term of support that it had pledged, so no pulse renews it. */
#ifdef EPOCH_KEEPS_TERM
#define withdraw(s, e) skip
#else
#define withdraw(s, e) seats[s].pledged = (seats[s].epoch == (e) -> seats[s].pledged : 0)
#endif

#define enter_epoch(s, e) \
  step_down(s); \
  withdraw(s, e); \
  seats[s].voted = seats[s].voted && seats[s].epoch == (e); \
  seats[s].epoch = (e)

/* A pulse on the trunk. The seat's own epoch has no say in it: only the term does. */
inline renew_support(s) {
  office(seats[s].pledged).granted = office(seats[s].pledged).granted | bit_of(s)
}

/* A standby counts its support from when it heard the authority, and the authority from a time stamp of its
 * own that is no later. The worst case is that the two end together, just as the standby wants to vote.
 * It does not wait for an epoch that was released or has been succeeded, and that ends nobody's count. */
hidden byte is_free;
inline wait_out_lease(s) {
  is_free = false;
#ifdef NOTICE_NAMES_NO_EPOCH
  for (i : 1 .. EPOCHS) { is_free = is_free || office(i).released }
#endif
#ifndef VOTE_AT_ONCE
  for (i : 0 .. EPOCHS - 1) {
    is_free = is_free || office(EPOCHS - i).released || seats[s].last_epoch > EPOCHS - i;
    office(EPOCHS - i).granted = office(EPOCHS - i).granted & ~(is_free -> 0 : bit_of(s))
  }
#endif
}

#ifdef NO_LEASE
#define holds_lease(s) true
#else
#define holds_lease(s) is_quorum(own_office(s).granted | bit_of(s), last_record(s))
#endif

#ifdef NO_FENCE
#define passes_fence(s, e) true
#else
#define passes_fence(s, e) ((e) >= seats[s].epoch)
#endif

#define is_in_office(e) (office(e).length > 0 && !office(e).over)

/* Seat `s` takes the records up to `count` of epoch `e`'s log. */
inline take_records(s, e, count) {
  if
  :: count <= seats[s].length && record(seats[s].last_epoch, count).epoch == record(e, count).epoch
  :: else -> seats[s].last_epoch = record(e, count).epoch; seats[s].length = count
  fi
}

/* Its answer pledges its support. */
inline accept_append(s, e, count) {
  enter_epoch(s, max(e, seats[s].epoch));
#ifndef OWN_HEIR_HAS_FOLLOWED
  forfeit(s);
#endif
#ifndef VOTE_AFTER_APPEND
  seats[s].voted = true; /* Or a loser could fetch the winner's change of seats, and win the epoch again. */
#endif
  take_records(s, e, count);
#if DRAINS
  set = (is_in_office(e) && record(e, count).epoch == e -> record(e, count).members | record(e, count).former : 0);
  office(e).answered = office(e).answered | (set & bit_of(s));
#endif
  if
  :: office(e).acked[s] < count && is_in_office(e) -> office(e).acked[s] = count
  :: else
  fi;
  if
  :: PULSES -> seats[s].pledged = e
  :: !PULSES && is_in_office(e) -> office(e).granted = office(e).granted | bit_of(s)
  :: else
  fi
}

#ifdef COMMIT_OLD_EPOCHS
#define may_count(s, index) true
#else
#define may_count(s, index) (own_record(s, index).epoch == seats[s].epoch)
#endif

/* The authority hears the acknowledgements of record `count`. */
inline try_commit(s, count) {
  set = bit_of(s);
  for (i : 0 .. SEATS - 1) { set = set | (own_office(s).acked[i] >= count -> bit_of(i) : 0) }
  if
  :: is_quorum(set, last_record(s)) && may_count(s, count) ->
    own_office(s).committed = count;
    note_commit(s, count);
    for (i : 0 .. SEATS - 1) { own_office(s).acked[i] = max(own_office(s).acked[i], count) } /* Fewer states. */
  :: else
  fi
}

/* A record of its own epoch is committed. */
#define is_serving(s) (own_office(s).committed > 0)

inline stand(s) {
  enter_epoch(s, seats[s].epoch + 1);
  seats[s].role = CANDIDATE;
  seats[s].voted = true;
  seats[s].votes = bit_of(s)
}

/* Only a candidate itself counts its own vote, so one that stops standing may give that to a rival. */
#ifdef TWO_VOTES
#define has_vote(s, e) ((e) >= seats[s].epoch)
#else
#define has_vote(s, e) \
  ((e) > seats[s].epoch || ((e) == seats[s].epoch && (!seats[s].voted || seats[s].role == CANDIDATE)))
#endif

#ifdef NO_FETCH
#define is_as_complete(a, b) true
#else
#define is_as_complete(a, b) \
  (seats[a].last_epoch > seats[b].last_epoch || \
   (seats[a].last_epoch == seats[b].last_epoch && seats[a].length >= seats[b].length))
#endif

/* A vote is never refused for the candidate's log. It counts once the candidate has fetched a better one. */
inline vote(s, candidate) {
#ifdef YIELD_AND_STAND
  if
  :: seats[s].role == CANDIDATE && seats[s].epoch == seats[candidate].epoch
  :: else -> enter_epoch(s, seats[candidate].epoch)
  fi;
#else
  enter_epoch(s, seats[candidate].epoch);
#endif
  wait_out_lease(s);
  seats[s].voted = true;
  if
  :: !is_as_complete(candidate, s) -> take_records(candidate, seats[s].last_epoch, seats[s].length)
  :: else
  fi;
  seats[candidate].votes = seats[candidate].votes | bit_of(s)
}

#define copy_record(to, from) \
  to.epoch = from.epoch; to.members = from.members; to.former = from.former; to.head = from.head; \
  to.sealed = from.sealed; to.input = from.input

inline take_office(s) {
  wait_out_lease(s);
  one_authority_per_epoch = own_office(s).length == 0;
  assert(one_authority_per_epoch);
  for (i : 1 .. seats[s].length) { copy_record(own_record(s, i), record(seats[s].last_epoch, i)) }
  seats[s].role = AUTHORITY;
  seats[s].votes = 0
}

/* Adds a record that changes nothing, for the caller to fill in. */
inline append(s) {
  copy_record(own_record(s, seats[s].length + 1), last_record(s));
  seats[s].length++;
  seats[s].last_epoch = seats[s].epoch;
  own_office(s).length = seats[s].length;
  last_record(s).epoch = seats[s].epoch
}

#define has_seats_of(a, b) (a.members == b.members && a.former == b.former)

/* Seats take effect as soon as they are logged, so each step of a change waits for the one before it. A
 * successor also waits for a record of its own, which rules out any step that its predecessor logged alone. */
#if defined(CHANGES_OVERLAP)
#define may_change_seats(s) is_serving(s)
#elif defined(CHANGE_BEFORE_SERVING)
#define may_change_seats(s) has_seats_of(own_record(s, min(agreed_length, seats[s].length)), last_record(s))
#else
#define may_change_seats(s) (is_serving(s) && has_seats_of(own_record(s, own_office(s).committed), last_record(s)))
#endif

hidden byte newcomers;
hidden byte change_needs_no_more;

/* The next step of a change. The first brings in every seat that has never been in the group, in place of
 * `other` if the group is whole, or else drops `other` from a group of more than three. The second keeps the
 * half that the authority is in. */
inline change_seats(s, other) {
  newcomers = bit_of(SEATS) - 1;
  for (i : 1 .. seats[s].length) { newcomers = newcomers & ~own_record(s, i).members }
  set = last_record(s).members;
  if
  :: last_record(s).former != 0 ->
    changes_left--;
    append(s);
    last_record(s).members = (has(set, s) -> set : last_record(s).former);
    last_record(s).former = 0
  :: last_record(s).former == 0 && (newcomers != 0 || size(set) > 3) && has(set, other) ->
    changes_left--;
    append(s);
#ifdef ADD_THEN_REMOVE
    last_record(s).members = set | newcomers;
#else
    last_record(s).members = (size(set) < 3 -> set : set & ~bit_of(other)) | newcomers;
#ifndef SWAP_AT_ONCE
    last_record(s).former = set;
#endif
#endif
    /* The seats that stay are enough, though the one that goes and the one that comes are both dead. */
    check(5, change_needs_no_more, size(set) < 3 || is_quorum(set & ~bit_of(other), last_record(s)))
  :: else
  fi
}
