/* Two overlapping calls on one byte of one group, during handovers and failovers.
 *
 * Each epoch has its own primary and one backup. The model has the fences, the applied table,
 * tickets, uncommitted tails, refusals, lost attempts and lost replies, and one replacement of a
 * connection with its resend reservation. The first call is older, and the second starts inside or
 * outside its window. The older call may be delayed at each conflict, and then raises its fence.
 * Ages are exact here; tests/unit/ordering checks the bounds that stand in for them.
 *
 * Each of these variants changes one rule, and must violate an assertion:
 * -DREFUSAL_IS_LATE   every redirection makes a piece late, as in release 0.2.0
 * -DNO_FAILOVER_CHECK no redirection makes a piece late
 * -DNO_END_INDEX      a former primary without the end index reports its tail as discarded
 * -DNO_CANCELLATION   an append leaves earlier tickets valid
 * -DWINDOW_UNTIL_DELAY a piece replaces any call until it is delayed, as in release 0.4.0
 * -DNEWEST_FENCE      a delayed piece raises its fence above that of its conflict
 * -DNO_REQUIRED_FENCE a piece uses its ticket although a call that it must not replace has one
 * -DNO_OVERLAP_CHECK  a resend is reserved although the younger call has passed it
 * -DNO_RESERVATION    a reservation does not delay the younger call
 * -DNO_EXPIRY_CHECK   a resend is not late after its reservation has expired */

#ifndef MAX_EPOCH
#define MAX_EPOCH 2 /* 3 takes 90 s and 5 GiB. */
#endif
/* By default a connection fails, and with -DREPLACEMENT it is replaced instead. -DBOTH_EVENTS takes
 * 4 minutes and 10 GiB. */
#if defined(REPLACEMENT) || defined(NO_OVERLAP_CHECK) || defined(NO_RESERVATION) || defined(NO_EXPIRY_CHECK)
#define MAY_FAIL false
#define MAY_REPLACE true
#elif defined(BOTH_EVENTS)
#define MAY_FAIL true
#define MAY_REPLACE true
#else
#define MAY_FAIL true
#define MAY_REPLACE false
#endif
#define MAX_CONFLICTS 2
#define OLDER 0
#define YOUNGER 1

#ifdef NO_CANCELLATION
#define CANCELS_TICKETS false
#else
#define CANCELS_TICKETS true
#endif
#ifdef WINDOW_UNTIL_DELAY
#define IS_OUTSIDE_WINDOW (!is_inside_window && is_delayed)
#else
#define IS_OUTSIDE_WINDOW (!is_inside_window)
#endif
#ifdef NO_REQUIRED_FENCE
#define REQUIRES_FENCE false
#else
#define REQUIRES_FENCE true
#endif
#ifdef NEWEST_FENCE
#define RAISED_FENCE last_index
#else
#define RAISED_FENCE reply_fence
#endif
#ifdef NO_END_INDEX
#define REPLY_WITHOUT_END_INDEX NOT_PRIMARY
#else
#define REPLY_WITHOUT_END_INDEX INTERRUPTED
#endif
#ifdef NO_OVERLAP_CHECK
#define CHECKS_OVERLAP false
#else
#define CHECKS_OVERLAP true
#endif
#ifdef NO_RESERVATION
#define DELAYS_APPENDS false
#else
#define DELAYS_APPENDS true
#endif
#ifdef NO_EXPIRY_CHECK
#define CHECKS_EXPIRY false
#else
#define CHECKS_EXPIRY true
#endif

mtype = { NONE, PENDING, SUCCESS, CONFLICT, NOT_PRIMARY, INTERRUPTED, UNANSWERED };

/* The log, without discarded records. A version is an index in it. An old record has version 0,
 * so a fence of -1 is stale. */
byte writer[2];
byte last_index, backup_index, commit_index;
byte epoch = 1, failover_epoch = 1;
bool is_primary_sealed, is_backup_sealed;
/* The primary's tickets, by call; 0 means none. */
byte ticket[2], last_ticket;

/* A client's state. */
bool has_started[2], has_lost_attempt[2], has_unanswered_attempt[2], is_redirected[2];
short fence[2];
byte fence_epoch[2], route_epoch[2], held_ticket[2];
/* Its attempt, which is either in flight or appended. */
bool is_in_flight[2], is_appended[2];
mtype reply[2] = NONE;
byte reply_ticket[2];
bool reply_has_younger[2], reply_has_failover[2];
bool reply_has_ticket;  /* Whether the older call's conflict had a ticket of the younger one. */
/* The older call's last conflict: its fence, and whether the piece was delayed by then. */
byte reply_fence;
bool is_delayed;
/* Whether the younger call has started inside the window of the older one. It is chosen only at the
 * first decision that depends on it, which saves states; until then the assertions assume "outside". */
bool is_inside_window, is_window_chosen;

/* An attempt of the older call that its client has abandoned, and that may still arrive. */
bool has_stray;
byte stray_epoch, stray_ticket;

/* The older call's reservation: in the primary, and as its client sees it. */
bool is_reserved, has_asked, is_granted, is_resend_pending, has_expired;

/* For the assertions. */
bool is_resend_awaited;  /* From the grant until the resend is ordered or the epoch ends. */
bool has_replaced, has_passed_resend;
bool has_spanned_failover[2];
bool has_failure[2];  /* The call has lost an attempt, or has spanned a failover. */
/* Whether that happened to the older call before the younger one started, or was appended. */
bool started_after_failure, appended_after_failure;

#define is_applied(id) ((last_index >= 1 && writer[0] == id) || (last_index >= 2 && writer[1] == id))
#define get_index(id) (writer[0] == id -> 1 : 2)

inline append_record(id, number, is_waiting) {
  assert(!is_applied(id));
  /* An abandoned attempt may hold a ticket from before the failure. */
  assert(id == YOUNGER || !is_applied(YOUNGER) ||
         !(is_waiting -> appended_after_failure : started_after_failure));
  assert(id == YOUNGER || !is_applied(YOUNGER) || !(is_waiting && has_replaced && has_passed_resend));
  assert(id == YOUNGER || !is_applied(YOUNGER) || is_inside_window);
  if
  :: id == YOUNGER ->
     appended_after_failure = has_failure[OLDER];
     has_passed_resend = is_resend_awaited && !is_applied(OLDER)
  :: else -> is_reserved = false
  fi;
  writer[last_index] = id;
  last_index++;
  if
  :: CANCELS_TICKETS && (number == 0 || number != ticket[id] || ticket[1 - id] < number) ->
     ticket[1 - id] = 0
  :: else
  fi;
  ticket[id] = 0
}

/* The primary's decision. `is_waiting` is false for a stray attempt, whose reply nobody reads. */
inline order_attempt(id, number, is_waiting) {
  if
  :: is_applied(id) -> is_appended[id] = is_appended[id] || is_waiting
  :: !is_applied(id) && (last_index <= fence[id] || (number != 0 && number == ticket[id])) ->
     if
     :: DELAYS_APPENDS && id == YOUNGER && is_reserved -> reply[id] = NOT_PRIMARY  /* kBusy */
     :: else ->
        append_record(id, number, is_waiting);
        is_appended[id] = is_appended[id] || is_waiting
     fi
  :: !is_applied(id) && (number == 0 || number != ticket[id]) &&
     (last_index > fence[id] || ticket[1 - id] != 0) ->
     last_ticket++;
     ticket[id] = last_ticket;
     if
     :: is_waiting ->
        reply[id] = CONFLICT;
        reply_ticket[id] = last_ticket;
        reply_fence = (id == OLDER -> last_index : reply_fence);
        reply_has_younger[id] = id == OLDER && is_applied(YOUNGER);
        reply_has_ticket = (id == OLDER -> ticket[YOUNGER] != 0 : reply_has_ticket);
        /* A failover that preceded the call has a greater age. */
        reply_has_failover[id] = fence_epoch[id] < failover_epoch && has_spanned_failover[id]
     :: else
     fi
  fi
}

/* What the former primary tells a call whose record was uncommitted. */
inline finish_tail(id) {
  if
  :: is_appended[id] ->
     is_appended[id] = false;
     if
     :: reply[id] = (is_applied(id) -> SUCCESS : NOT_PRIMARY)
     :: reply[id] = REPLY_WITHOUT_END_INDEX
     fi
  :: else
  fi
}

/* The client's end of an attempt that has no answer. It waits for the expiry of its ticket. */
inline abandon_attempt(id) {
  has_stray = is_in_flight[id];
  stray_epoch = (has_stray -> route_epoch[id] : 0);
  stray_ticket = (has_stray -> held_ticket[id] : 0);
  is_in_flight[id] = false;
  is_appended[id] = false;
  is_granted = false;
  reply[id] = UNANSWERED;
  held_ticket[id] == 0 || held_ticket[id] != ticket[id]
}

inline handle_answer(id) {
  if
  :: id == OLDER ->
     has_lost_attempt[id] = has_lost_attempt[id] || (CHECKS_EXPIRY && is_resend_pending && has_expired);
     is_resend_pending = false;
     is_granted = false
  :: else
  fi
}

/* These two clear variables that nothing reads any more, which only reduces the number of states. */
inline clear_stray() {
  has_stray = false;
  stray_epoch = 0;
  stray_ticket = 0
}

inline clear_call(id) {
  fence[id] = (id == OLDER && has_stray -> fence[id] : 0);
  fence_epoch[id] = 0;
  route_epoch[id] = 0;
  held_ticket[id] = 0;
  has_unanswered_attempt[id] = false;
  reply[id] = NONE;
  reply_ticket[id] = 0;
  reply_has_failover[id] = false;
  conflict_count = 0;
  must_yield = false
}

active proctype run_servers() {
end:
  do
  :: atomic { !is_backup_sealed && backup_index < last_index -> backup_index++ }
  :: atomic { !is_primary_sealed && commit_index < backup_index -> commit_index++ }
  :: atomic { ticket[OLDER] != 0 -> ticket[OLDER] = 0 }  /* Expiry. */
  :: atomic { ticket[YOUNGER] != 0 -> ticket[YOUNGER] = 0 }
  :: atomic {
       (is_granted || is_resend_pending) && !has_expired ->
       has_expired = true;
       is_reserved = false;
       has_failure[OLDER] = has_failure[OLDER] || is_resend_pending
     }
  :: atomic { is_reserved && !is_granted && !is_resend_pending -> is_reserved = false }
  :: atomic {
       has_stray && stray_epoch == epoch && !is_primary_sealed ->
       order_attempt(OLDER, stray_ticket, false);
       clear_stray()
     }
  :: atomic { epoch < MAX_EPOCH && !is_primary_sealed -> is_primary_sealed = true }
  :: atomic { epoch < MAX_EPOCH && !is_backup_sealed -> is_backup_sealed = true }
  :: atomic {
       is_primary_sealed || is_backup_sealed ->
       /* The end index is that of any sealed member. */
       if
       :: is_primary_sealed
       :: is_backup_sealed -> last_index = backup_index
       fi;
       /* The next epoch's versions are above those of the discarded records. */
       fence[OLDER] = (fence[OLDER] > last_index -> last_index : fence[OLDER]);
       reply_fence = (reply_fence > last_index -> last_index : reply_fence);
       backup_index = last_index;
       commit_index = last_index;
       epoch++;
       if
       :: !is_primary_sealed ->
          failover_epoch = epoch;
          has_spanned_failover[OLDER] = has_started[OLDER];
          has_spanned_failover[YOUNGER] = has_started[YOUNGER];
          has_failure[OLDER] = has_started[OLDER];
          has_failure[YOUNGER] = has_started[YOUNGER]
       :: else
       fi;
       clear_stray();  /* It belongs to the epoch that has ended. */
       finish_tail(OLDER);
       finish_tail(YOUNGER);
       ticket[OLDER] = 0;
       ticket[YOUNGER] = 0;
       is_reserved = false;
       is_resend_awaited = false;
       is_primary_sealed = false;
       is_backup_sealed = false
     }
  od
}

active [2] proctype write_piece() {
  byte id = _pid - 1;
  byte conflict_count;
  bool is_late, must_yield, requires_fence;
  atomic {
    id == OLDER || has_started[OLDER];
    has_started[id] = true;
    started_after_failure = id == YOUNGER && has_failure[OLDER];
    if
    :: route_epoch[id] = epoch; fence[id] = last_index
    :: route_epoch[id] = epoch; fence[id] = -1
    :: route_epoch[id] = 1; fence[id] = -1
    fi;
    fence_epoch[id] = route_epoch[id];
    is_in_flight[id] = true;
    reply[id] = PENDING
  }
end:
  do
  :: atomic {
       is_in_flight[id] && route_epoch[id] == epoch && !is_primary_sealed ->
       is_in_flight[id] = false;
       is_resend_awaited = is_resend_awaited && !(id == OLDER && is_resend_pending);
       order_attempt(id, held_ticket[id], true)
     }
  :: atomic {
       is_in_flight[id] && route_epoch[id] != epoch ->
       is_in_flight[id] = false;
       reply[id] = NOT_PRIMARY
     }
  :: atomic {
       is_appended[id] && commit_index >= get_index(id) ->
       is_appended[id] = false;
       reply[id] = SUCCESS
     }
  :: atomic {  /* The connection fails. */
       MAY_FAIL && id == OLDER && !has_lost_attempt[id] ->
       has_lost_attempt[id] = true;
       has_failure[id] = true;
       is_resend_pending = false;
       abandon_attempt(id)
     }
  :: atomic {  /* The present primary grants a reservation. */
       MAY_REPLACE && id == OLDER && !has_lost_attempt[id] && !has_asked && !is_primary_sealed &&
       (!CHECKS_OVERLAP || is_applied(OLDER) || !is_applied(YOUNGER)) ->
       has_asked = true;
       is_granted = true;
       is_reserved = !is_applied(OLDER);
       is_resend_awaited = true;
       has_passed_resend = is_applied(YOUNGER) && !is_applied(OLDER)
     }
  :: atomic {  /* The client replaces the connection. */
       id == OLDER && is_granted ->
       has_replaced = true;
       is_resend_pending = true;
       has_failure[id] = has_failure[id] || has_expired;
       abandon_attempt(id)
     }
  :: atomic {
       reply[id] == NOT_PRIMARY || reply[id] == INTERRUPTED || reply[id] == UNANSWERED ->
       if
       :: reply[id] != UNANSWERED -> handle_answer(id)
       :: else
       fi;
       has_unanswered_attempt[id] = has_unanswered_attempt[id] || reply[id] != NOT_PRIMARY;
       /* The expiry of write ids relies on this. */
       assert(has_unanswered_attempt[id] || !is_applied(id));
#ifdef REFUSAL_IS_LATE
       is_redirected[id] = true;
#endif
       held_ticket[id] = 0;
       route_epoch[id] = epoch;
       is_in_flight[id] = true;
       reply[id] = PENDING
     }
  :: atomic {
       reply[id] == CONFLICT ->
       handle_answer(id);
#if defined(REFUSAL_IS_LATE)
       is_late = is_redirected[id];
#elif defined(NO_FAILOVER_CHECK)
       is_late = has_lost_attempt[id];
#else
       is_late = has_lost_attempt[id] || reply_has_failover[id];
#endif
       conflict_count++;
       if
       :: id == OLDER -> is_delayed = true
       :: skip
       fi;
       if
       :: id == OLDER && !is_window_chosen && (reply_has_younger[id] || reply_has_ticket) ->
          is_window_chosen = true;
          if
          :: is_inside_window = true
          :: skip
          fi
       :: else
       fi;
       must_yield = is_late || IS_OUTSIDE_WINDOW;  /* decide_conflict() */
       is_late = false;
       if
       :: must_yield && reply_has_younger[id] ->  /* ESTALE */
          assert(has_failure[id] || !is_inside_window);
          clear_call(id);
          break
       :: conflict_count > MAX_CONFLICTS -> clear_call(id); break  /* ETIMEDOUT */
       :: else ->
          /* Without the priorities of tickets, requiring the fence is the same as having none. */
          requires_fence = REQUIRES_FENCE && id == OLDER && must_yield && reply_has_ticket;
          fence[id] = (requires_fence || (id == OLDER && is_delayed) -> RAISED_FENCE : fence[id]);
          held_ticket[id] = (requires_fence -> 0 : reply_ticket[id]);
          requires_fence = false;
          must_yield = false;
          /* These only reduce the number of states. */
          is_delayed = is_delayed && id != OLDER;
          reply_fence = (id == OLDER -> 0 : reply_fence);
          reply_ticket[id] = 0;
          reply_has_younger[id] = false;
          reply_has_failover[id] = false;
          reply_has_ticket = reply_has_ticket && id != OLDER;
          is_in_flight[id] = true;
          reply[id] = PENDING
       fi
     }
  :: atomic {
       reply[id] == SUCCESS ->
       assert(is_applied(id) && commit_index >= get_index(id));
       clear_call(id);
       break
     }
  od
}
