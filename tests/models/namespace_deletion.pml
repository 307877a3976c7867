/* The deletion of an unlinked file (P9), with names in the journal and leases in etcd.
 *
 * Leader 1 has term 1, and leader 2 starts term 2 at any time. The generations of the journal are
 * independent of the terms, so either leader's change of the namespace may commit at any time. One
 * client registers the file as open with either leader. The file must not be deleted while it is
 * open, and must accept opens while it has its name.
 *
 * A term first commits the file to etcd, in a batch, and then removes it from the namespace. Each
 * variant drops one rule, and must violate an assertion. */

byte etcd_term = 1;
bool is_in_batch;              /* The value of leases/deleting has the file. */
bool is_unlinked, is_deleted;  /* In the committed namespace. */

bool is_registered[3];         /* By term. */
bool is_reclaimed[3] = true;
byte client_term = 1;
bool is_open;

#ifdef NO_TERM_CHECK
#define is_term_current true
#else
#define is_term_current (etcd_term == term)
#endif
#ifdef NO_GRACE_PERIOD
#define is_unused (!is_registered[term])
#else
#define is_unused (!is_registered[term] && is_reclaimed[term])
#endif
#ifdef BATCH_BEFORE_UNLINK
#define may_select is_unused
#else
#define may_select (is_unused && is_unlinked)
#endif
#ifdef NO_BATCH
#define may_remove refuses_opens
#else
#define may_remove has_stored_batch
#endif
#ifdef OVERWRITE_BATCH
#define may_replace_batch true
#else
#define may_replace_batch (!has_stored_batch || is_deleted)
#endif

active [2] proctype lead() {
  byte term = _pid + 1;
  bool refuses_opens, has_stored_batch;
  if
  :: d_step { term == 2 ->
              etcd_term = 2; is_reclaimed[2] = false;
#ifndef IGNORE_BATCH
              refuses_opens = is_in_batch; has_stored_batch = is_in_batch
#endif
            }
  :: else
  fi;
end:
  do
  :: d_step { !is_unlinked -> is_unlinked = true }

  /* The client reclaims its lease with its open files, and then ignores earlier terms. */
  :: d_step { !is_reclaimed[term] ->
              client_term = term; is_registered[term] = is_open; is_reclaimed[term] = true }
  :: d_step { client_term == term && !refuses_opens && !is_deleted ->
              is_registered[term] = true; is_open = true }
  :: d_step { client_term == term && is_open -> is_registered[term] = false; is_open = false }

  :: d_step { may_select -> refuses_opens = true }
  :: d_step { refuses_opens && is_term_current ->
              is_in_batch = true; has_stored_batch = true; assert(is_unlinked) }
  /* The batch of other files. */
  :: d_step { is_term_current && may_replace_batch -> is_in_batch = false }
  :: d_step { may_remove -> is_deleted = true; assert(!is_open) }
  od
}
