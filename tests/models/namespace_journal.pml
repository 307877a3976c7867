/* The namespace journal, with two managers that both act as the leader, restarts and lost disks.
 *
 * Each takeover starts a generation, which has one writer and one journal file. A history is a 1
 * followed by two bits for each frame, which are the generation that wrote it. A round commits the
 * leader's history on a majority of the three managers, and answers may then show it. A change is
 * acknowledged once the journal has it too.
 *
 * Every answer must include each acknowledged change, after the loss of any two disks or of all
 * caches. While at most one cache is lost, it must also include all that any answer has shown.
 *
 * Each variant drops one rule, and must violate an assertion. Those that start with REACH assert
 * that a state is unreachable, and so show that the rules permit it. */

#define EMPTY 1
#define MAX_GENERATION 3
#define MAX_RESTARTS 2
#if defined(LONGEST_CACHE) || defined(TWO_CHANGES)
#define MAX_CHANGES 2  /* With all rules, that gives 10 million states. */
#else
#define MAX_CHANGES 1
#endif

#define get_generation(history) ((history) == EMPTY -> 0 : (history) % 4)
#define is_prefix(first, second) ((first) == (second) || (first) == (second) / 4 || \
  (first) == (second) / 16 || (first) == (second) / 64 || (first) == (second) / 256)
#define get_longer(first, second) ((first) > (second) -> (first) : (second))
#ifdef LONGEST_CACHE
#define is_newer(first, second) ((first) > (second))
#else
#define is_newer(first, second) (get_generation(first) > get_generation(second) || \
  get_generation(first) == get_generation(second) && (first) > (second))
#endif

byte etcd_generation = 1;
byte root_generation = 1;  /* The last one that has added a file to the root. */
short journal = 5;         /* What a replay gives: the newest file that is not empty. */
byte journal_generation = 1;
bool is_group_lost;

/* The voters. A restart keeps only the cache. */
short cache[3] = 5;
byte fence[3] = 1;
bool is_current[3] = true;
byte session[3] = 1;  /* The generation for which it votes; 0 if none. */

/* Leader N runs on manager N. */
#define IDLE 0
#define FENCING 1
#define SERVING 2
#define ROUND 3   /* It waits for a follower's vote. */
#define VOTED 4
typedef Leader {
  byte step, generation;
  short history, round_history, committed_history;
  byte reply_count, current_count;
  bool is_stale
}
Leader leaders[2];
#define self leaders[_pid]

short shown = 5, acknowledged = 5;
byte restart_count, lost_cache_count, change_count;

inline stop_leader(index) {
  leaders[index].step = IDLE; leaders[index].generation = 0; leaders[index].history = 0;
  leaders[index].round_history = 0; leaders[index].committed_history = 0;
  leaders[index].reply_count = 0; leaders[index].current_count = 0; leaders[index].is_stale = false
}

/* A manager stops its own generation when another fences it. */
inline fence_voter(voter) {
  fence[voter] = self.generation;
#ifndef NO_FENCE
  session[voter] = 0;
  if
  :: voter != _pid && voter < 2 -> stop_leader(voter % 2)
  :: else
  fi
#endif
}

#ifdef TRUST_RESTARTED_VOTER
#define counts_as_current(voter) true
#else
#define counts_as_current(voter) is_current[voter]
#endif
#define collect(voter) \
  :: d_step { self.step == FENCING && fence[voter] < self.generation && \
              (self.reply_count >> voter & 1) == 0 && (voter == _pid || self.reply_count != 0) -> \
              fence_voter(voter); self.reply_count = self.reply_count | 1 << voter; \
              self.current_count = self.current_count + counts_as_current(voter); \
              self.history = (is_newer(cache[voter], self.history) -> cache[voter] : self.history) }

#ifdef FENCE_ONE_MANAGER
#define has_current_quorum (self.current_count >= 1)
#else
#define has_current_quorum (self.current_count >= 2)
#endif
#ifdef MAJORITY_OF_CACHES
#define has_all_caches (self.reply_count == 3 || self.reply_count >= 5)
#else
#define has_all_caches (self.reply_count == 7)
#endif

inline replay_journal() {
#ifdef NO_JOURNAL_READ
  skip
#else
  if
  :: get_generation(self.history) < root_generation -> self.history = journal
  :: get_generation(self.history) == root_generation && is_prefix(self.history, journal) ->
     self.history = journal
  :: else
  fi
#endif
}

/* A generation starts with a frame of its own. */
inline start_serving() {
  cache[_pid] = self.history;
  self.history = self.history * 4 + self.generation;
  self.reply_count = 0; self.current_count = 0; self.step = SERVING
}

#ifdef NO_GENERATION_CHECK
#define may_admit(voter) true
#else
#define may_admit(voter) (is_current[voter] || etcd_generation == self.generation)
#endif
#ifdef CURRENT_BEFORE_CATCH_UP
#define admit(voter) session[voter] = self.generation; is_current[voter] = true
#else
#define admit(voter) session[voter] = self.generation
#endif
#ifdef NO_CACHE_RESET
#define get_new_cache(voter) (is_prefix(cache[voter], self.history) -> self.history : cache[voter])
#else
#define get_new_cache(voter) self.history
#endif

#define serve_follower(voter) \
  :: d_step { self.step >= SERVING && session[voter] != self.generation && \
              fence[voter] <= self.generation && may_admit(voter) -> \
              fence_voter(voter); admit(voter) } \
  :: d_step { self.step == ROUND && session[voter] == self.generation -> \
              cache[voter] = get_new_cache(voter); is_current[voter] = true; self.step = VOTED }

inline send_answer() {
  assert(!self.is_stale);
  assert(is_prefix(acknowledged, self.round_history) || is_prefix(self.round_history, acknowledged));
#ifdef REACH_LOOKUP_WITHOUT_GROUP
  assert(!is_group_lost || self.generation == 1 || root_generation != 1);
#endif
  shown = get_longer(self.round_history, shown);
  self.committed_history = self.round_history;
  self.round_history = 0; self.step = SERVING
}

#ifdef NO_JOURNAL_WAIT
#define is_stored true
#else
#define is_stored (journal_generation == self.generation && is_prefix(self.committed_history, journal))
#endif

active [2] proctype lead() {
  leaders[0].generation != 0 || etcd_generation > 1 || restart_count != 0;
end:
  do
  :: d_step { etcd_generation < MAX_GENERATION -> etcd_generation++; stop_leader(_pid);
              self.generation = etcd_generation; self.history = EMPTY; self.step = FENCING }
  collect(0) collect(1) collect(2)
  :: d_step { self.step == FENCING && has_current_quorum -> start_serving() }
  :: d_step { self.step == FENCING && !has_current_quorum && has_all_caches &&
              (!is_group_lost || get_generation(self.history) >= root_generation) ->
              replay_journal(); start_serving() }

  :: d_step { self.step == SERVING && change_count < MAX_CHANGES && self.history < 64 ->
              change_count++; self.history = self.history * 4 + self.generation }
  :: d_step { self.step == SERVING ->
              self.round_history = self.history; self.step = ROUND;
              self.is_stale = !is_prefix(acknowledged, self.history) ||
                              lost_cache_count <= 1 && !is_prefix(shown, self.history);
#ifdef NO_ROUND
              send_answer()
#endif
            }
  serve_follower(1 - _pid) serve_follower(2)
  :: d_step { self.step == VOTED ->
              cache[_pid] = self.round_history; is_current[_pid] = true; send_answer() }
  /* The second follower's vote replaces the leader's sync. */
  :: d_step { self.step == VOTED && session[1 - _pid] == self.generation &&
              session[2] == self.generation ->
              cache[1 - _pid] = get_new_cache(1 - _pid); is_current[1 - _pid] = true;
              cache[2] = get_new_cache(2); is_current[2] = true; send_answer() }

  /* The journal runs beside the rounds, and may be ahead of them. */
  :: d_step { self.step >= SERVING && root_generation < self.generation &&
              (self.committed_history != 0 && etcd_generation == self.generation) ->
              root_generation = self.generation }
  :: d_step { self.step >= SERVING && root_generation >= self.generation &&
              (self.generation == 1 && !is_group_lost || self.committed_history != 0 &&
               self.generation != 1) &&
              journal_generation <= self.generation && journal != self.history &&
              (root_generation == self.generation || journal_generation == self.generation) ->
              journal = self.history; journal_generation = self.generation; is_group_lost = false;
#ifdef REACH_CHANGE_AFTER_LOSS
              assert(restart_count != MAX_RESTARTS + 1)
#endif
            }
  :: d_step { self.committed_history > acknowledged && is_stored ->
              acknowledged = self.committed_history }
  od
}

inline restart(voter) {
  fence[voter] = 0; session[voter] = 0; is_current[voter] = false;
  if
  :: voter < 2 -> stop_leader(voter % 2)
  :: else
  fi
}

#define fail_manager(voter) \
  :: d_step { restart_count < MAX_RESTARTS -> restart_count++; restart(voter) } \
  :: d_step { restart_count < MAX_RESTARTS -> \
              restart_count++; restart(voter); lost_cache_count++; cache[voter] = EMPTY }

active proctype inject_faults() {
  d_step { leaders[0].step = SERVING; leaders[0].generation = 1; leaders[0].history = 5 }
end:
  do
  fail_manager(0) fail_manager(1) fail_manager(2)
  :: d_step { restart_count == 0 -> restart_count = MAX_RESTARTS; lost_cache_count = 3;
              restart(0); restart(1); restart(2);
              cache[0] = EMPTY; cache[1] = EMPTY; cache[2] = EMPTY }
  /* The two disks of the journal's group are lost, with or without a power cut. */
  :: d_step { restart_count == 0 ->
              restart_count = MAX_RESTARTS + 1; is_group_lost = true; journal = EMPTY }
  :: d_step { restart_count == 0 ->
              restart_count = MAX_RESTARTS + 1; is_group_lost = true; journal = EMPTY;
              restart(0); restart(1); restart(2) }
  od
}
