/* Two overlapping calls on one byte of one group, during handovers and failovers.
 *
 * Each epoch has its own primary and one backup. The model has the fences, the applied table,
 * tickets, uncommitted tails, refusals, lost attempts and lost replies. The first call is older.
 * Ages are exact here; tests/unit/replication checks the bounds that stand in for them.
 *
 * Each of these variants changes one rule, and must violate an assertion:
 * -DREFUSAL_IS_LATE   every redirection makes a piece late, as in release 0.2.0
 * -DNO_FAILOVER_CHECK no redirection makes a piece late
 * -DNO_END_INDEX      a former primary without the end index reports its tail as discarded
 * -DNO_CANCELLATION   an append leaves earlier tickets valid */

#ifndef MAX_EPOCH
#define MAX_EPOCH 2 /* 3 takes 90 s and 5 GiB. */
#endif
#define MAX_CONFLICTS 2
#define OLDER 0
#define YOUNGER 1

#ifdef NO_CANCELLATION
#define CANCELS_TICKETS false
#else
#define CANCELS_TICKETS true
#endif
#ifdef NO_END_INDEX
#define REPLY_WITHOUT_END_INDEX NOT_PRIMARY
#else
#define REPLY_WITHOUT_END_INDEX INTERRUPTED
#endif

mtype = { NONE, PENDING, SUCCESS, CONFLICT, NOT_PRIMARY, INTERRUPTED };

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

/* An attempt of the older call that its client has abandoned, and that may still arrive. */
bool has_stray;
byte stray_epoch, stray_ticket;

/* For the assertions. */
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
  if
  :: id == YOUNGER -> appended_after_failure = has_failure[OLDER]
  :: else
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
     append_record(id, number, is_waiting);
     is_appended[id] = is_appended[id] || is_waiting
  :: !is_applied(id) && (number == 0 || number != ticket[id]) &&
     (last_index > fence[id] || ticket[1 - id] != 0) ->
     last_ticket++;
     ticket[id] = last_ticket;
     if
     :: is_waiting ->
        reply[id] = CONFLICT;
        reply_ticket[id] = last_ticket;
        reply_has_younger[id] = id == OLDER && (is_applied(YOUNGER) || ticket[YOUNGER] != 0);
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

active proctype run_servers() {
end:
  do
  :: atomic { !is_backup_sealed && backup_index < last_index -> backup_index++ }
  :: atomic { !is_primary_sealed && commit_index < backup_index -> commit_index++ }
  :: atomic { ticket[OLDER] != 0 -> ticket[OLDER] = 0 }  /* Expiry. */
  :: atomic { ticket[YOUNGER] != 0 -> ticket[YOUNGER] = 0 }
  :: atomic {
       has_stray && stray_epoch == epoch && !is_primary_sealed ->
       has_stray = false;
       order_attempt(OLDER, stray_ticket, false)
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
       finish_tail(OLDER);
       finish_tail(YOUNGER);
       ticket[OLDER] = 0;
       ticket[YOUNGER] = 0;
       is_primary_sealed = false;
       is_backup_sealed = false
     }
  od
}

active [2] proctype write_piece() {
  byte id = _pid - 1;
  byte conflict_count;
  bool is_late;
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
  :: atomic {  /* The connection fails. The client waits for the expiry of its ticket. */
       id == OLDER && !has_lost_attempt[id] ->
       has_stray = is_in_flight[id];
       stray_epoch = route_epoch[id];
       stray_ticket = held_ticket[id];
       is_in_flight[id] = false;
       is_appended[id] = false;
       has_lost_attempt[id] = true;
       has_failure[id] = true;
       reply[id] = INTERRUPTED;
       held_ticket[id] == 0 || held_ticket[id] != ticket[id]
     }
  :: atomic {
       reply[id] == NOT_PRIMARY || reply[id] == INTERRUPTED ->
       has_unanswered_attempt[id] = has_unanswered_attempt[id] || reply[id] == INTERRUPTED;
       /* The expiry of write ids relies on this. */
       assert(has_unanswered_attempt[id] || !is_applied(id));
       is_redirected[id] = true;
       held_ticket[id] = 0;
       route_epoch[id] = epoch;
       is_in_flight[id] = true;
       reply[id] = PENDING
     }
  :: atomic {
       reply[id] == CONFLICT ->
#if defined(REFUSAL_IS_LATE)
       is_late = is_redirected[id];
#elif defined(NO_FAILOVER_CHECK)
       is_late = has_lost_attempt[id];
#else
       is_late = has_lost_attempt[id] || reply_has_failover[id];
#endif
       conflict_count++;
       if
       :: is_late && reply_has_younger[id] -> assert(has_failure[id]); break  /* ESTALE */
       :: conflict_count > MAX_CONFLICTS -> break                             /* ETIMEDOUT */
       :: else ->
          held_ticket[id] = reply_ticket[id];
          is_in_flight[id] = true;
          reply[id] = PENDING
       fi
     }
  :: atomic {
       reply[id] == SUCCESS ->
       assert(is_applied(id) && commit_index >= get_index(id));
       break
     }
  od
}
