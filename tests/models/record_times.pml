/* A delayed call against another call's record, across kills and reboots of the group's members.
 *
 * Time advances in ticks. Call A starts at some time, and reaches the primary at a later one. Call B
 * is ordered at its start. A may replace B only if B started no later than A. It must do so if B
 * did, and some clock links the two: the server's own, the client's reading of its earlier clock,
 * or the leader's. Each boot gives the server a clock with an unrelated origin. The model leaves
 * out drift and message delays, which only widen the bounds.
 *
 * Each -D variant other than ALL_RULES drops or changes one rule, and must violate an assertion. */

#define MAX_TIME 5
#define MAX_BOOT 2

byte now;
byte boot;
bool is_up = true;
short origin[MAX_BOOT + 1];
#define server_time (now + origin[boot])

bool has_a, has_b;
byte a_start, b_start;

/* On the server's disk. The link says that B's clock read at least `link_time` when the clock of
 * `link_boot` read `link_local_time`. */
bool has_times;
byte b_boot, link_boot;
short b_time, link_time, link_local_time;

bool client_knows[MAX_BOOT + 1];  /* It has read that clock, and so knows its origin. */
bool leader_knows;
byte leader_boot;
bool a_started_in_outage, was_leader_link_used;

inline take_snapshot() {
  link_time = link_time + server_time - link_local_time;
  link_local_time = server_time
}

/* A new process continues the link from its start, unless it has the snapshot's clock. */
inline start_server() {
  is_up = true;
  if
  :: has_b && link_boot != boot ->
#ifndef NO_CLOCK_ID
     link_local_time = server_time;
#endif
     link_boot = boot
  :: else
  fi
}

inline decide() {
  bool replaces;
  bool has_clock = b_boot == boot || client_knows[b_boot] || was_leader_link_used;
  short min_age = link_time + server_time - link_local_time - b_time;
  replaces = has_times && (min_age >= now - a_start ||
                           client_knows[b_boot] && b_time <= a_start + origin[b_boot]);
#ifdef OUTAGE_EXCEPTION
  replaces = replaces || a_started_in_outage && b_boot != boot;
#endif
#ifdef UNKNOWN_IS_OLD
  replaces = replaces || !has_clock;
#endif
  assert(!replaces || b_start <= a_start);
  assert(replaces || b_start > a_start || !has_clock)
}

active proctype run_cluster() {
  origin[1] = 100;
  origin[2] = -100;
end:
  do
  :: d_step { now < MAX_TIME -> now++ }
  :: atomic { !has_a -> has_a = true; a_start = now;
              /* A partition looks like an outage to the client. */
              if :: a_started_in_outage = true :: is_up fi }
  :: d_step { !has_b && is_up -> has_b = true; has_times = true; b_start = now; b_boot = boot;
              b_time = server_time; link_boot = boot; link_time = b_time; link_local_time = b_time }
  :: d_step { is_up && has_b -> take_snapshot() }
  :: d_step { is_up -> client_knows[boot] = true }
  :: d_step { is_up -> is_up = false;
#ifdef UNSYNCED_TIMES
              has_times = false
#endif
     }
  :: d_step { !is_up && boot < MAX_BOOT -> boot++; was_leader_link_used = false }
  :: d_step { !is_up -> start_server() }
  :: d_step { leader_knows -> leader_knows = false }  /* The leader changes. */
  :: d_step { is_up ->  /* A heartbeat */
       if
       :: has_b && leader_knows && leader_boot == b_boot && boot != b_boot ->
#ifndef NO_LEADER_LINK
          link_time = now + origin[b_boot]; link_local_time = server_time;
#endif
          was_leader_link_used = true
       :: else
       fi;
       leader_knows = true; leader_boot = boot }
  :: atomic { has_a && has_b && is_up -> decide(); break }
  od
}
