/*
 * File transactions (docs/internals/transactions.md): a truncate to 0 and an append that crosses a
 * stripe, on a file with two groups, beside a positional write, a size query and a failover.
 *
 * The home group stores offsets 0 and 1, and the other group offsets 2 and 3. `size` is the file's
 * size in a sequential execution, which each operation changes at one step. Each variant other
 * than ALL_RULES omits one rule.
 */
#define HOME 0
#define OTHER 1
#ifndef MAX_ID
#define MAX_ID 2 /* 3 takes 38 million states. */
#endif
#define NONE 255
#define MAX(a, b) ((a) > (b) -> (a) : (b))

#ifdef NO_HOLD
#define IS_READABLE(group) true
#else
#define IS_READABLE(group) (!is_prepared[group])
#endif

byte size = 1;
byte group_size[2];
byte transaction[2];
bool is_prepared[2];
byte generation[2];
bool is_bound_raised;
byte epoch;
byte running_id;              /* In the memory of the home group's present primary. */
byte decision[MAX_ID + 1] = NONE; /* The applied table of the home group. */
byte decided_size;            /* Its newest tombstone. */

bool is_append;               /* The caller's operation. */
bool is_waiting;
bool has_failed;
byte proposal_id;
byte proposal_size;
byte confirmed_id;
byte effect_count;
bool has_later_write;         /* A write that started after the caller failed. */
byte size_history;            /* One bit for each value of `size` during the query. */

inline set_size(value) {
  size = value;
  size_history = size_history | (1 << size)
}

inline finish(group, finished_id, final_size) {
  if
  :: is_prepared[group] && transaction[group] == finished_id ->
     is_prepared[group] = false;
     if
     :: final_size != NONE ->
        generation[group] = finished_id;
        if
        :: group == HOME || group_size[group] > final_size -> group_size[group] = final_size
        :: else
        fi
     :: else
     fi
  :: else
  fi
}

inline decide(value) {
#ifndef NO_EPOCH_CHECK
  if
  :: epoch != own_epoch -> goto end
  :: else
  fi;
#endif
  decision[id] = value;
  decided_size = value
}

proctype coordinator() {
  byte own_epoch = epoch, id, old_size, previous;
  bool has_other;
end_idle:
  atomic {
    epoch == own_epoch && is_waiting && transaction[HOME] < MAX_ID ->
    id = transaction[HOME];
    finish(HOME, id, decision[id]);
    previous = generation[HOME];
    transaction[HOME]++;
    id = transaction[HOME];
    running_id = id;
    is_prepared[HOME] = true;
    has_other = is_bound_raised;
    old_size = group_size[HOME]
  }
  if
  :: !has_other
  :: atomic {
       has_other && transaction[OTHER] < id ->
       finish(OTHER, previous, decision[previous]);
       transaction[OTHER] = id;
       is_prepared[OTHER] = true;
       old_size = MAX(old_size, group_size[OTHER])
     }
  :: has_other -> goto finishing /* A timeout. */
  fi;
#ifndef NO_DEFAULT_DECISION
  if
  :: is_append -> atomic { decide(old_size) }
  :: else
  fi;
#endif
  atomic {
    if
    :: is_waiting && (!is_append || (has_other && old_size == 1)) ->
       is_waiting = false;
       proposal_id = id;
       proposal_size = (is_append -> 3 : 0)
    :: else -> goto finishing
    fi
  }
  if
#ifdef NO_CONFIRMATION
  :: atomic { true ->
#else
  :: atomic { confirmed_id == id ->
#endif
       decide(proposal_size);
       assert(is_append || !has_later_write);
       effect_count++;
       assert(effect_count == 1);
       set_size(proposal_size)
     }
  :: true /* A timeout. */
  fi;
finishing:
  atomic {
    if
    :: epoch == own_epoch -> finish(HOME, id, decision[id]); running_id = 0
    :: else -> goto end
    fi
  }
  if
  :: atomic { finish(OTHER, id, decision[id]) }
  :: true /* The message is lost. */
  fi;
  goto end_idle;
end:
  skip
}

/* A prepared group asks the home group for the outcome. */
active[2] proctype resolver() {
  byte group = _pid, id, outcome;
end:
  do
  :: atomic { is_prepared[group] && running_id != transaction[group] ->
              id = transaction[group]; outcome = decision[id] }
     atomic { finish(group, id, outcome); id = 0; outcome = 0 }
  od
}

inline raise_bound() {
#ifdef NO_BOUND_WAIT
  is_bound_raised = true
#else
  atomic { is_bound_raised || !is_prepared[HOME] -> is_bound_raised = true }
#endif
}

inline stage(group, end_offset) {
  atomic {
    if
    :: is_prepared[group] && transaction[group] == id -> group_size[group] = end_offset
    :: else -> goto repeat
    fi
  }
}

proctype caller() {
  byte id;
  if
  :: is_append -> end_raise: raise_bound()
  :: else
  fi;
repeat:
  atomic { is_waiting = true; proposal_id = 0 }
end_wait:
  if
  :: atomic { proposal_id != 0 -> id = proposal_id }
  :: has_failed = true; goto end
  fi;
  if
  :: is_append -> stage(HOME, 2); stage(OTHER, 3)
  :: else
  fi;
  if
  :: confirmed_id = id
  :: true /* The request is lost. */
  fi;
end_outcome:
  if
  :: atomic {
       running_id != id ->
       if
       :: decision[id] == proposal_size -> assert(effect_count == 1)
       :: else -> goto repeat
       fi
     }
#ifdef NO_DECISION_LOOKUP
  :: goto repeat /* The reply is lost. */
#endif
  :: has_failed = true
  fi;
end:
  skip
}

proctype writer() {
  bool is_later = has_failed;
end_raise:
  raise_bound();
end_write:
  atomic {
    IS_READABLE(OTHER) ->
    group_size[OTHER] = 4;
    set_size(4);
    has_later_write = is_later
  }
}

proctype size_query() {
  byte result, home_generation;
  bool has_other;
  size_history = 1 << size;
end_home:
  atomic {
    IS_READABLE(HOME) ->
    result = group_size[HOME];
    home_generation = generation[HOME];
    has_other = is_bound_raised
  }
end_other:
  if
  :: !has_other
  :: atomic {
       has_other && IS_READABLE(OTHER) ->
       result = MAX(result, group_size[OTHER]);
       has_other = generation[OTHER] > home_generation
     }
  fi;
#ifndef NO_GENERATION
end_repeat:
  if
  :: atomic { has_other && IS_READABLE(HOME) -> result = decided_size }
  :: !has_other
  fi;
#endif
  assert(size_history & (1 << result))
}

init {
  atomic {
    group_size[HOME] = 1;
    if
    :: is_append = true
    :: true
    :: is_bound_raised = true; group_size[HOME] = 2; group_size[OTHER] = 3; size = 3
    fi;
    run coordinator();
    run caller();
    run size_query()
  }
  if
  :: atomic { epoch++; running_id = 0; run coordinator() }
     run writer()
  :: run writer();
     atomic { epoch++; running_id = 0; run coordinator() }
  fi
}
