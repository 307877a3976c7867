/* Reads from either member of one group, during writes and a failover.
 *
 * Epoch 1 has the primary 0 and the backup 1. Record N writes the value N to one byte. A manager
 * may seal either member at any time, and start epoch 2 on other servers. A read must return a
 * value that is at least as new as every write and read that ended before it began, and that no
 * epoch change discards.
 *
 * -DNO_PENDING_CHECK and -DNO_CONFIRMATION each drop one rule, and must violate an assertion. */

#define RECORD_COUNT 2
#define EPOCH_2_VALUE (RECORD_COUNT + 1)

byte received[2], durable[2], committed[2];
bool is_sealed[2];
byte acknowledged_by_backup;
byte end_index = RECORD_COUNT;
byte newest_returned;  /* By a write or a read. */

#define record_result(value) newest_returned = (value > newest_returned -> value : newest_returned)

/* Each step is one event on a server. A message may be delayed for any time. */
active proctype replicate() {
end:
  do
  :: atomic { !is_sealed[0] && received[0] < RECORD_COUNT -> received[0]++ }
  :: atomic { !is_sealed[1] && received[1] < received[0] -> received[1]++ }
  :: atomic { durable[0] < received[0] -> durable[0]++ }
  :: atomic { durable[1] < received[1] -> durable[1]++ }
  :: atomic { acknowledged_by_backup < durable[1] -> acknowledged_by_backup++ }
  :: atomic { !is_sealed[0] && committed[0] < durable[0] &&
              committed[0] < acknowledged_by_backup -> committed[0]++ }
  :: atomic { newest_returned < committed[0] -> newest_returned++ }
  :: atomic { !is_sealed[1] && committed[1] < committed[0] -> committed[1]++ }
  od
}

active proctype fail_over() {
  bit member;
  select(member : 0 .. 1);
  is_sealed[member] = true;
  atomic {
    end_index = received[member];
    assert(newest_returned <= end_index)
  }
  record_result(end_index);  /* The tail is readable in epoch 2. */
  record_result(EPOCH_2_VALUE)
}

active [2] proctype read_byte() {
  bit member;
  byte oldest_allowed, value;
  bool is_checked, is_read, is_confirmed;
  select(member : 0 .. 1);
  oldest_allowed = newest_returned;
#ifdef NO_PENDING_CHECK
  is_checked = true;
#endif
#ifdef NO_CONFIRMATION
  is_confirmed = true;
#endif
end_refused:
  !is_sealed[member];
  /* The confirmation overlaps with the other two steps. */
end_unconfirmed:
  do
  :: atomic { !is_checked && (member == 0 || received[1] == committed[1]) -> is_checked = true }
  :: atomic { is_checked && !is_read -> value = committed[member]; is_read = true }
  :: atomic { !is_confirmed && !is_sealed[1 - member] -> is_confirmed = true }
  :: is_read && is_confirmed -> break
  od;
  atomic {
    assert(value >= oldest_allowed && value <= end_index);
    record_result(value)
  }
}
