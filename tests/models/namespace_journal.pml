/* The namespace journal, with two managers that both act as the leader, and with lost disks.
 *
 * The journal is a file in one group, which is a linearizable log until all of its members are
 * lost. A history is a 1 followed by two bits for each frame, so all frames have the same length.
 * The frames are an open for writing, and the end of an encoding, which marks the file as clean
 * unless that open precedes it. Each request may be sent any number of times, to either leader.
 *
 * Every answer must include all frames that an earlier answer has shown, no request may take effect
 * twice, and no two lost disks may take a frame that an answer has shown.
 *
 * By default the group has two members, and a majority of three managers also syncs each frame.
 * With -DRESERVED_GROUP it has three members, and a round is a size query.
 *
 * Each other variant drops one rule, and must violate an assertion. Those that start with REACH
 * assert that a state is unreachable, and so show that the rules permit it. */

#if defined(RESERVED_GROUP_DEGRADED) || defined(RESERVED_GROUP_NO_ROUND)
#define RESERVED_GROUP
#endif
#if defined(RESERVED_GROUP) || defined(TWO_COPIES)
#define JOURNAL_ONLY
#endif

#define EMPTY 1
#define LOOKUP 0
#define OPEN 1
#define MARK_CLEAN 2
#define CLEAN (EMPTY * 4 + MARK_CLEAN)

#define get_length(history) ((history) < 4 -> 0 : ((history) < 16 -> 1 : 2))
#define get_longer(first, second) ((first) > (second) -> (first) : (second))
#define is_prefix(first, second) \
  ((first) == (second) || (first) == (second) / 4 || (first) == (second) / 16)
#define has_frame(history, frame) \
  ((history) >= 4 && (history) % 4 == (frame) || (history) >= 16 && (history) / 4 % 4 == (frame))

/* The cluster map has the generation, and each generation has its own file. 0 is no file. */
bit generation;
byte journal[2] = { EMPTY, 0 };
#ifdef RESERVED_GROUP
byte member_count = 3;  /* Of the group of generation 0. */
#else
byte member_count = 2;
#endif
byte lost_disk_count;

/* A manager's phase is the generation of its synced cache, or one of these. */
#define FENCED 2
#define RESTARTED 3
byte cache[3] = EMPTY, phase[3];

byte shown = EMPTY;  /* The longest history in any answer. */
bool has_write_capability;

/* The steps of a request after its execution. Each may be delayed for any time, or fail. */
#define IDLE 0
#define FOLLOWER_VOTE 1
#define OWN_VOTE 2

#ifdef UNCONDITIONAL_APPEND
#define may_append (journal[phase[_pid]] != 0 && get_length(journal[phase[_pid]]) < 2)
#else
#define may_append \
  (journal[phase[_pid]] != 0 && get_length(journal[phase[_pid]]) == get_length(cache[_pid]))
#endif

#if defined(NO_STORED_RESULTS)
#define needs_frame(request) (request != LOOKUP && get_length(cache[_pid]) < 2)
#elif defined(OPEN_WITHOUT_FRAME)
#define needs_frame(request) (request == MARK_CLEAN && !has_frame(cache[_pid], request) || \
                              request == OPEN && cache[_pid] == CLEAN)
#else
#define needs_frame(request) (request != LOOKUP && !has_frame(cache[_pid], request))
#endif

#if defined(NO_LOOKUP_ROUND) || defined(RESERVED_GROUP_NO_ROUND)
#define skips_round(request) (request == LOOKUP)
#elif defined(NO_CHANGE_ROUND)
#define skips_round(request) (request != LOOKUP)
#else
#define skips_round(request) false
#endif

#if defined(NO_END_CHECK)
#define may_vote(manager) (phase[manager] == round_generation)
#elif defined(NO_FENCE)
#define may_vote(manager) (phase[manager] % FENCED == round_generation && \
                           phase[manager] != RESTARTED && \
                           get_length(cache[manager]) <= get_length(history))
#else
#define may_vote(manager) \
  (phase[manager] == round_generation && get_length(cache[manager]) <= get_length(history))
#endif

#ifdef KEEP_UNCOMMITTED
#define fail_append(request) cache[_pid] = cache[_pid] * 4 + request
#elif defined(VOTE_BEFORE_APPEND)
#define fail_append(request) start_round(cache[_pid] * 4 + request, request)
#else
#define fail_append(request) skip
#endif

inline end_request() {
  step = IDLE; history = 0; round_generation = 0;
  is_stale = false; is_open = false; is_witness = false
}

inline send_answer() {
  assert(!is_stale && !is_witness);
  assert(is_prefix(shown, history) || is_prefix(history, shown));
  shown = get_longer(history, shown);
#ifdef OPEN_WITHOUT_FRAME
  has_write_capability = has_write_capability || is_open;
#else
  has_write_capability = has_frame(shown, OPEN);  /* This includes is_open, with fewer states. */
#endif
  end_request()
}

inline start_round(executed_history, request) {
  history = executed_history;
  round_generation = phase[_pid];
  is_stale = !is_prefix(shown, history) ||
             request == LOOKUP && has_write_capability && history == CLEAN;
#if defined(OPEN_WITHOUT_FRAME)
  is_open = request == OPEN;
#elif defined(REACH_LOOKUP_WITHOUT_GROUP)
  is_witness = journal[0] == 0 && journal[1] == 0 && history != EMPTY;
#elif defined(REACH_CHANGE_AFTER_LOSS)
  is_witness = journal[0] == 0 && shown != EMPTY && history > cache[_pid];
#endif
  step = FOLLOWER_VOTE;
  if
  :: skips_round(request) -> send_answer()
  :: else
  fi
}

inline append_frame(frame) {
  assert(!has_frame(journal[phase[_pid]], frame));
  journal[phase[_pid]] = journal[phase[_pid]] * 4 + frame
}

/* An append succeeds, takes effect without a reply, or fails. */
#define is_idle (step == IDLE && phase[_pid] < FENCED)
#define execute(request) \
  :: d_step { is_idle && !needs_frame(request) -> start_round(cache[_pid], request) } \
  :: d_step { is_idle && needs_frame(request) && may_append -> \
              append_frame(request); start_round(cache[_pid] * 4 + request, request) } \
  :: d_step { is_idle && needs_frame(request) && may_append -> append_frame(request) } \
  :: d_step { is_idle && needs_frame(request) -> fail_append(request) }

/* A manager votes once it has synced the leader's frames, unless it has a later one. */
#define vote(manager) \
  :: d_step { step == FOLLOWER_VOTE && may_vote(manager) -> \
              cache[manager] = get_longer(history, cache[manager]); step = OWN_VOTE }

/* Leader N runs on manager N. */
active [2] proctype lead() {
  byte step, history;
  bit round_generation;
  bool is_stale, is_open, is_witness;
end:
  do
  :: d_step { is_idle && journal[phase[_pid]] > cache[_pid] -> cache[_pid] = journal[phase[_pid]] }
  execute(LOOKUP) execute(OPEN) execute(MARK_CLEAN)
#ifdef JOURNAL_ONLY
  :: d_step { step == FOLLOWER_VOTE && journal[0] != 0 &&
              get_length(journal[0]) == get_length(history) -> send_answer() }
#else
  vote(1 - _pid) vote(2)
  :: d_step { step == OWN_VOTE && may_vote(_pid) ->
              cache[_pid] = get_longer(history, cache[_pid]); send_answer() }
#endif
  :: d_step { step != IDLE -> end_request() }
  od
}

#define has_copy(manager) is_prefix(shown, cache[manager])
#ifdef JOURNAL_ONLY
#define check_copies() assert(shown == EMPTY)
#else
#define check_copies() assert(has_copy(0) || has_copy(1) || has_copy(2))
#endif

#define get_peer(manager, distance) ((manager + distance) % 3)
#if defined(VOTE_WITH_OLD_CACHE)
#define may_rejoin(manager) (generation == 0)
#define catch_up(manager) skip
#elif defined(REJOIN_FROM_MANAGERS)
#define may_rejoin(manager) \
  (generation == 0 && phase[get_peer(manager, 1)] == 0 && phase[get_peer(manager, 2)] == 0)
#define catch_up(manager) \
  cache[manager] = get_longer(cache[get_peer(manager, 1)], cache[get_peer(manager, 2)])
#else
#define may_rejoin(manager) (journal[generation] != 0)
#define catch_up(manager) cache[manager] = journal[generation]
#endif

#ifdef NO_CACHE_RESET
#define get_new_cache(manager) get_longer(cache[manager], journal[1])
#else
#define get_new_cache(manager) journal[1]
#endif

/* A manager restarts with an empty disk, catches up, and follows a new generation. */
#define change_manager(manager) \
  :: d_step { lost_disk_count < 2 && phase[manager] != RESTARTED -> \
              lost_disk_count++; phase[manager] = RESTARTED; cache[manager] = EMPTY } \
  :: d_step { phase[manager] == RESTARTED && may_rejoin(manager) -> \
              catch_up(manager); phase[manager] = generation } \
  :: d_step { phase[manager] % FENCED == 0 && journal[1] != 0 -> \
              cache[manager] = get_new_cache(manager); phase[manager] = 1 }

active proctype inject_faults() {
end:
  do
  :: d_step { lost_disk_count + member_count <= 2 && journal[0] != 0 ->
              lost_disk_count = 2; journal[0] = 0; check_copies() }
#ifdef RESERVED_GROUP_DEGRADED
  :: member_count = 2  /* A server stops, and no spare exists. */
#endif
#ifndef JOURNAL_ONLY
  change_manager(0) change_manager(1) change_manager(2)
#endif
  od
}

#ifndef JOURNAL_ONLY
#define fence(manager) phase[manager] != RESTARTED -> \
  phase[manager] = FENCED; base = get_longer(cache[manager], base)

/* Moves the journal to another group at any time, also if the old one still works. By symmetry,
 * the leader that does so is that of manager 0. */
active proctype start_generation() {
  byte base;
#ifndef FENCE_BEFORE_MAP
  generation = 1;
#endif
end_first:
  if
  :: d_step { fence(1) }
  :: d_step { fence(2) }
#ifdef FENCE_ONE_MANAGER
  :: skip
#endif
  fi;
end_second:
  d_step { fence(0) };
  d_step {
    assert(is_prefix(shown, base));
    generation = 1; journal[1] = base; base = 0
  }
}
#endif
