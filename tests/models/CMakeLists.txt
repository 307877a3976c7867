if(LDFS_SANITIZERS)
  return()
endif()

# Spin writes its verifier to the working directory, so each variant has its own.
function(ldfs_add_model_test model variant error_count)
  set(directory ${CMAKE_CURRENT_BINARY_DIR}/${model}_${variant})
  file(MAKE_DIRECTORY ${directory})
  add_test(NAME Model.${model}.${variant} WORKING_DIRECTORY ${directory}
           COMMAND spin -D${variant} -run ${CMAKE_CURRENT_SOURCE_DIR}/${model}.pml)
  set_tests_properties(Model.${model}.${variant} PROPERTIES
                       PASS_REGULAR_EXPRESSION "errors: ${error_count}"
                       FAIL_REGULAR_EXPRESSION "too small;pan:1: invalid end state")
endfunction()

ldfs_add_model_test(backup_read ALL_RULES 0)
ldfs_add_model_test(backup_read NO_PENDING_CHECK 1)
ldfs_add_model_test(backup_read NO_CONFIRMATION 1)

ldfs_add_model_test(handover ALL_RULES 0)
ldfs_add_model_test(handover REPLACEMENT 0)
foreach(variant REFUSAL_IS_LATE NO_FAILOVER_CHECK NO_END_INDEX NO_CANCELLATION NO_OVERLAP_CHECK
                NO_RESERVATION NO_EXPIRY_CHECK WINDOW_UNTIL_DELAY NEWEST_FENCE NO_REQUIRED_FENCE)
  ldfs_add_model_test(handover ${variant} 1)
endforeach()

ldfs_add_model_test(backup_choice ALL_RULES 0)
foreach(variant COMMIT_OUT_OF_ORDER SEAL_ONE_BACKUP END_AT_LAST_RECORD CONFIRM_WITH_BACKUP
                NO_CONFIRMATION)
  ldfs_add_model_test(backup_choice ${variant} 1)
endforeach()

ldfs_add_model_test(namespace_journal ALL_RULES 0)
foreach(variant NO_ROUND NO_FENCE FENCE_ONE_MANAGER NO_GENERATION_CHECK TRUST_RESTARTED_VOTER
                CURRENT_BEFORE_CATCH_UP LONGEST_CACHE MAJORITY_OF_CACHES NO_JOURNAL_READ
                NO_JOURNAL_WAIT NO_CACHE_RESET REACH_LOOKUP_WITHOUT_GROUP REACH_CHANGE_AFTER_LOSS)
  ldfs_add_model_test(namespace_journal ${variant} 1)
endforeach()

ldfs_add_model_test(namespace_deletion ALL_RULES 0)
foreach(variant NO_TERM_CHECK NO_GRACE_PERIOD BATCH_BEFORE_UNLINK NO_BATCH OVERWRITE_BATCH
                IGNORE_BATCH)
  ldfs_add_model_test(namespace_deletion ${variant} 1)
endforeach()

ldfs_add_model_test(file_transaction ALL_RULES 0)
foreach(variant NO_HOLD NO_CONFIRMATION NO_EPOCH_CHECK NO_DEFAULT_DECISION NO_DECISION_LOOKUP
                NO_GENERATION NO_BOUND_WAIT)
  ldfs_add_model_test(file_transaction ${variant} 1)
endforeach()

ldfs_add_model_test(record_times ALL_RULES 0)
foreach(variant OUTAGE_EXCEPTION UNKNOWN_IS_OLD UNSYNCED_TIMES NO_CLOCK_ID NO_LEADER_LINK)
  ldfs_add_model_test(record_times ${variant} 1)
endforeach()
