# N244: with an expired credential, `ldfs status` advised removing or recovering healthy managers

- **Found by:** An independent test of the operator's tools, as a lead.
- **Cause:** Every error of a manager counted as `down`, also its refusal of an expired, revoked or foreign credential.
- **Fix:** Such a manager is `unknown`, and the remedy is `ldfs credential issue`.
- **Cost:** One more value of a manager's `state`.
- **Test:** `check_command_fails` in `test_credential_lifetime.py`.
