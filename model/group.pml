/* Replication, the fence, the lease and elections. */

/* An authority that steps down releases its lease, and never publishes in that epoch again. */
inline step_down(s) {
  if
  :: seats[s].role == AUTHORITY ->
    own_office(s).released = true;
    own_office(s).over = true;
    own_office(s).committed = 0;
    own_office(s).granted = 0;
    own_office(s).waived = 0;
    for (i : 0 .. SEATS - 1) { own_office(s).acked[i] = 0 }
  :: else
  fi;
  seats[s].role = STANDBY;
  seats[s].votes = 0
}

#define enter_epoch(s, e) \
  step_down(s); \
  seats[s].voted = seats[s].voted && seats[s].epoch == (e); \
  seats[s].epoch = (e)

/* An authority in doubt gives up the leases of all its records so far, and stays in office. */
inline waive(s) {
  own_office(s).waived = seats[s].length;
#ifndef WAIVER_KEEPS_LEASE
  own_office(s).granted = 0
#endif
}

#ifdef WAIVER_FREES_ALL
#define is_waived(s, e) (office(e).waived > 0)
#else
#define is_waived(s, e) (office(e).waived > 0 && seats[s].length <= office(e).waived)
#endif

#ifdef WAIVED_RECORDS_GRANT
#define earns_lease(e, count) true
#else
#define earns_lease(e, count) ((count) > office(e).waived)
#endif

/* The lease. A standby counts it from when it accepts an append, and the authority from when it made
 * the record, which is earlier. The worst case is that the two end together, at the last moment:
 * just as the standby wants to vote. A release or a waiver frees the standby without ending the
 * authority's count. */
inline wait_out_lease(s) {
  for (i : 1 .. EPOCHS) {
    office(i).granted = office(i).granted & ~((office(i).released || is_waived(s, i)) -> 0 : bit_of(s))
  }
}

#ifdef NO_LEASE
#define holds_lease(s) true
#else
#define holds_lease(s) is_majority(own_office(s).granted | bit_of(s), last_record(s).members)
#endif

#ifdef NO_FENCE
#define passes_fence(s, e) true
#else
#define passes_fence(s, e) ((e) >= seats[s].epoch)
#endif

#define is_in_office(e) (office(e).length > 0 && !office(e).over)

/* Seat `s` takes an append that ends at record `count` of epoch `e`'s log. */
inline accept_append(s, e, count) {
  enter_epoch(s, max(e, seats[s].epoch));
  if
  :: count <= seats[s].length && record(seats[s].last_epoch, count).epoch == record(e, count).epoch
  :: else -> seats[s].last_epoch = record(e, count).epoch; seats[s].length = count
  fi;
  if
  :: office(e).acked[s] < count && is_in_office(e) -> office(e).acked[s] = count
  :: else
  fi;
  office(e).granted = office(e).granted | ((is_in_office(e) && earns_lease(e, count)) -> bit_of(s) : 0)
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
  :: is_majority(set, last_record(s).members) && may_count(s, count) ->
    own_office(s).committed = count;
    note_commit(s, count);
    for (i : 0 .. SEATS - 1) { own_office(s).acked[i] = max(own_office(s).acked[i], count) } /* Fewer states. */
  :: else
  fi
}

/* A record of its own epoch is committed. */
#define is_serving(s) (own_office(s).committed > 0)

inline stand(s) {
  wait_out_lease(s);
  enter_epoch(s, seats[s].epoch + 1);
  seats[s].role = CANDIDATE;
  seats[s].voted = true;
  seats[s].votes = bit_of(s)
}

#ifdef TWO_VOTES
#define has_vote(s, e) ((e) >= seats[s].epoch)
#else
#define has_vote(s, e) ((e) > seats[s].epoch || ((e) == seats[s].epoch && !seats[s].voted))
#endif

#ifdef ANY_LOG_WINS
#define is_as_complete(a, b) true
#else
#define is_as_complete(a, b) \
  (seats[a].last_epoch > seats[b].last_epoch || \
   (seats[a].last_epoch == seats[b].last_epoch && seats[a].length >= seats[b].length))
#endif

inline vote(s, candidate) {
  wait_out_lease(s);
  enter_epoch(s, seats[candidate].epoch);
  seats[s].voted = true;
  seats[candidate].votes = seats[candidate].votes | bit_of(s)
}

#define copy_record(to, from) \
  to.epoch = from.epoch; to.members = from.members; to.head = from.head; \
  to.sealed = from.sealed; to.input = from.input; to.handoff = from.handoff

inline take_office(s) {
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
  last_record(s).epoch = seats[s].epoch;
  last_record(s).handoff = false
}

/* Seats take effect as soon as they are logged, so a change waits for the one before it. */
#if defined(CHANGE_BEFORE_SERVING)
#define may_change_seats(s) (own_record(s, max(own_office(s).committed, 1)).members == last_record(s).members)
#elif defined(CHANGES_OVERLAP)
#define may_change_seats(s) is_serving(s)
#else
#define may_change_seats(s) (is_serving(s) && own_record(s, own_office(s).committed).members == last_record(s).members)
#endif

/* Adds `other` if it has never been in the group, or removes it if that leaves at least three. */
inline try_change_seat(s, other) {
  set = 0;
  for (i : 1 .. seats[s].length) { set = set | own_record(s, i).members }
  if
  :: other != s && (!has(set, other) || (has(last_record(s).members, other) && size(last_record(s).members) > 3)) ->
    changes_left--;
    append(s);
    last_record(s).members = last_record(s).members ^ bit_of(other)
  :: else
  fi
}
