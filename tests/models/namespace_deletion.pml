/* The deletion of an unlinked file (P9), with names in the journal and leases in etcd.
 *
 * Leader 1 has term 1, and leader 2 starts term 2 at any time. Each frame has its leader's term.
 * Rounds are those of namespace_journal.pml, so a replay includes every acknowledged frame. One
 * client has looked the file up, and registers it as open with either leader. The file must not
 * be deleted while it is open.
 *
 * Each variant drops one rule, and must violate an assertion. REACH_OPEN_WITHOUT_FRAME asserts that
 * a leader without a frame accepts no open, and so shows that the rules permit one. */

byte etcd_term = 1;

typedef Namespace {
  byte length;
  byte last_term;  /* Of the last frame. */
  bool is_unlinked, is_deleted
}
Namespace journal;

bool is_registered[3];     /* By term. */
bool is_reclaimed[3] = true;
byte client_term = 1;
bool is_open;

inline replay() {
  cache.length = journal.length;
  cache.last_term = journal.last_term;
  cache.is_unlinked = journal.is_unlinked;
  cache.is_deleted = journal.is_deleted;
  has_replayed = true
}

#ifdef APPEND_AFTER_LATER_TERM
#define may_append (cache.length == journal.length && journal.length < 4)
#else
#define may_append (cache.length == journal.length && journal.length < 4 && cache.last_term <= term)
#endif

inline append_frame() {
  journal.length++;
  journal.last_term = term;
  has_frame = true;
  replay()
}

#ifdef OPEN_WITHOUT_FRAME
#define may_open_unlinked true
#else
#define may_open_unlinked has_frame
#endif
#ifdef OPEN_BEFORE_REPLAY
#define is_serving true
#else
#define is_serving has_replayed
#endif
#ifdef CONFIRM_BEFORE_UNLINK
#define may_confirm true
#else
#define may_confirm cache.is_unlinked
#endif
#ifdef NO_CONFIRMATION
#define is_term_current true
#else
#define is_term_current (etcd_term == term)
#endif
#ifdef NO_GRACE_PERIOD
#define is_unused (!is_registered[term])
#else
#define is_unused (!is_registered[term] && is_reclaimed[term])
#endif

active [2] proctype lead() {
  byte term = _pid + 1;
  Namespace cache;
  bool has_replayed, has_frame, is_confirmed, is_deleting;
  if
  :: d_step { term == 2 -> etcd_term = 2; is_reclaimed[2] = false }
  :: else
  fi;
end:
  do
  :: d_step { replay() }
  :: d_step { may_append -> append_frame() }  /* Any other change. */
  :: d_step { may_append && !cache.is_unlinked -> journal.is_unlinked = true; append_frame() }

  /* The client reclaims its lease with its open files, and then ignores earlier terms. */
  :: d_step { !is_reclaimed[term] ->
              client_term = term; is_registered[term] = is_open; is_reclaimed[term] = true }
  :: d_step { client_term == term && is_serving && !is_deleting && !cache.is_deleted &&
              (!cache.is_unlinked || may_open_unlinked) ->
#ifdef REACH_OPEN_WITHOUT_FRAME
              assert(term == 1 || has_frame);
#endif
              is_registered[term] = true; is_open = true; assert(!journal.is_deleted) }
  :: d_step { client_term == term && is_open -> is_registered[term] = false; is_open = false }

  :: d_step { may_confirm && is_term_current -> is_confirmed = true }
  :: d_step { is_confirmed && cache.is_unlinked && is_unused -> is_deleting = true }
  :: d_step { is_deleting && may_append ->
              journal.is_deleted = true; append_frame(); assert(!is_open) }
  od
}
