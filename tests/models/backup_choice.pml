/* A proposed design, which the product does not implement: journal/backup-choice.md.
 *
 * Epoch 1 has the primary 0 and the backups 1 and 2. The primary sends each record to one backup of
 * its choice. Record N writes the value N to one byte. One member may lose its disk at any time. A
 * manager may seal the epoch at any time, and starts epoch 2 on other servers.
 *
 * Each of these options drops one rule, and must violate an assertion:
 *   COMMIT_OUT_OF_ORDER  A record commits before its predecessors.
 *   SEAL_ONE_BACKUP      One sealed backup ends the epoch.
 *   END_AT_LAST_RECORD   The end index ignores gaps in the union of the logs.
 *   CONFIRM_WITH_BACKUP  A backup's read is confirmed by the other backup instead of the primary.
 *   NO_CONFIRMATION      The primary's read is not confirmed. */

#ifndef RECORD_COUNT
#define RECORD_COUNT 2
#endif
#define EPOCH_2_VALUE (RECORD_COUNT + 1)

byte received[3], durable[3];  /* Bit N stands for record N. */
byte acknowledged, committed;  /* The same, as the primary knows them. */
byte last_index, commit_index;
bool is_sealed[3], is_lost[3];
byte end_index = RECORD_COUNT;
byte newest_returned;  /* By a write or a read. */

#define get_mask(index) (1 << (index))
#define get_prefix_mask(index) (get_mask(index + 1) - 2)
#define get_lowest_bit(mask) ((mask) & -(mask))
#define is_active(member) (!is_sealed[member] && !is_lost[member])
#define raise_value(variable, value) variable = (value > variable -> value : variable)
#define get_remaining_records(member) (is_lost[member] -> 0 : durable[member])

#ifdef COMMIT_OUT_OF_ORDER
#define is_next_commit(index) (!(committed & get_mask(index)))
#else
#define is_next_commit(index) (index == commit_index + 1)
#endif

/* One process for each record. Its messages may be delayed and reordered. */
active [RECORD_COUNT] proctype write_record() {
  byte index = _pid + 1, backup;
end_unordered:
  atomic {
    is_active(0) && last_index == index - 1 -> last_index++;
    received[0] = received[0] | get_mask(index);
    select(backup : 1 .. 2)
  }
end_unreceived:
  atomic { is_active(backup) -> received[backup] = received[backup] | get_mask(index) }
end_unacknowledged:
  atomic { durable[backup] & get_mask(index) -> acknowledged = acknowledged | get_mask(index) }
end_uncommitted:
  atomic {
    is_active(0) && (durable[0] & acknowledged & get_mask(index)) && is_next_commit(index);
    committed = committed | get_mask(index);
    raise_value(commit_index, index)
  }
  atomic {
    assert(index <= end_index);
    raise_value(newest_returned, index)
  }
}

inline sync_record(member) {
  !is_lost[member] && received[member] != durable[member];
  durable[member] = durable[member] | get_lowest_bit(received[member] - durable[member])
}

active proctype sync_disks() {
end:
  do
  :: atomic { sync_record(0) }
  :: atomic { sync_record(1) }
  :: atomic { sync_record(2) }
  od
}

active proctype lose_disk() {
  byte member;
  atomic {
    select(member : 0 .. 2);
    is_lost[member] = true;
    assert(!(committed & ~(get_remaining_records(0) | get_remaining_records(1) |
                           get_remaining_records(2))))
  }
}

inline seal_member(member) {
  atomic { !is_lost[member] -> is_sealed[member] = true; records = records | received[member] }
}

/* It seals the primary, or both backups: either set meets every pair that can commit. */
active proctype fail_over() {
  byte records;
end_unavailable:
  if
  :: seal_member(0)
  :: seal_member(1);
#ifndef SEAL_ONE_BACKUP
     if
     :: seal_member(2)
     :: seal_member(0)
     fi
#endif
  fi;
  atomic {
    end_index = 0;
    do
#ifdef END_AT_LAST_RECORD
    :: records >= get_mask(end_index + 1) -> end_index++
#else
    :: records & get_mask(end_index + 1) -> end_index++
#endif
    :: else -> break
    od;
    assert(newest_returned <= end_index && !(get_prefix_mask(end_index) & ~records))
  }
  raise_value(newest_returned, end_index);  /* The tail is readable in epoch 2. */
  raise_value(newest_returned, EPOCH_2_VALUE)
}

/* Any one backup confirms the primary's read. A backup gets the version from the primary, which
 * also confirms the epoch, and serves the read only if it has that record. */
active [2] proctype read_byte() {
  byte member, oldest_allowed, value;
  atomic { select(member : 0 .. 2); oldest_allowed = newest_returned }
end_refused:
  if
  :: atomic { member == 0 && is_active(0) -> value = commit_index }
#ifndef NO_CONFIRMATION
end_unconfirmed:
     is_active(1) || is_active(2)
#endif
  :: member != 0 && is_active(member);
end_redirected:
#ifdef CONFIRM_WITH_BACKUP
     atomic { is_active(3 - member) -> value = commit_index }
#else
     atomic { is_active(0) -> value = commit_index }
#endif
end_missing:
     value == 0 || (durable[member] & get_mask(value))
  fi;
  atomic {
    assert(value >= oldest_allowed && value <= end_index);
    raise_value(newest_returned, value);
    member = 0; oldest_allowed = 0; value = 0  /* Merges equivalent final states. */
  }
}
