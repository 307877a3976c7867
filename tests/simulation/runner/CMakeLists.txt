find_package(CLI11 REQUIRED)

add_executable(ldfs_simulate main.cpp seed_runner.cpp)
target_link_libraries(ldfs_simulate PRIVATE ldfs_swarm CLI11::CLI11)
set_target_properties(ldfs_simulate PROPERTIES
                      RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/test_bin)

if(LDFS_SANITIZERS)
  set(seeds_per_test 8)
  set(parity_seeds_per_test 1)
else()
  set(seeds_per_test 100)
  set(parity_seeds_per_test 5)
endif()
foreach(first_seed RANGE 0 700 100)
  add_test(NAME Swarm.SeedsFrom${first_seed}
           COMMAND ldfs_simulate --seed ${first_seed} --seeds ${seeds_per_test})
endforeach()
if(NOT LDFS_SANITIZERS)
  # A workload that does nothing would otherwise pass.
  set_tests_properties(Swarm.SeedsFrom0 PROPERTIES FAIL_REGULAR_EXPRESSION
                       "never reached:[^\n]* (fault\\.(dishonest|extreme|race|request)_|workload\\.)")
endif()
foreach(first_seed 0 100)
  add_test(NAME Swarm.ParitySeedsFrom${first_seed}
           COMMAND ldfs_simulate --parity --seed ${first_seed} --seeds ${parity_seeds_per_test})
endforeach()
foreach(seed 71013 701208 703312 707340 91002206)
  add_test(NAME Swarm.Seed${seed} COMMAND ldfs_simulate --seed ${seed} --seeds 1)
endforeach()
add_test(NAME Swarm.SmallScaleRun COMMAND ldfs_simulate scale --servers 16 --clients 50)

set(overwrite_seed 0)
foreach(phase open checkpoint overwrite)
  math(EXPR overwrite_seed "${overwrite_seed} + 1")
  add_test(NAME Swarm.SmallOverwriteRun.${phase} COMMAND ldfs_simulate --seed ${overwrite_seed}
           overwrite --servers 6 --clients 10 --ranks 160 --failure-phase ${phase})
endforeach()

# Each takes half a minute, and several minutes under a sanitizer.
if(NOT LDFS_SANITIZERS)
  foreach(seed 1 2)
    add_test(NAME Swarm.SmallBalancingRun${seed} COMMAND ldfs_simulate --seed ${seed} balancing
             --servers 24 --clients 8 --writers 1150 --seconds 8)
    add_test(NAME Swarm.SmallSaturationRun${seed} COMMAND ldfs_simulate --seed ${seed} saturation
             --servers 16 --clients 8 --writers 192 --seconds 12)
  endforeach()
  foreach(fault IN ITEMS "LossyServer;--loss;0.25" "SlowServer;--speed;0.02"
                         "LossyRacks;--part;racks;--loss;0.5"
                         "LossyClients;--part;clients;--loss;0.12")
    list(POP_FRONT fault name)
    add_test(NAME Swarm.Degradation${name} COMMAND ldfs_simulate degradation ${fault})
  endforeach()
  # N560: deep lists on hosts that slow down, and whose disks stall for seconds.
  set(noisy_hosts degradation --servers 16 --racks 8 --writers 39 --list-length 178
      --records-per-second 400 --seconds 25 --slowdowns-per-second 0.15 --no-restore)
  set(noisy_run ${noisy_hosts} --max-ratio 2)
  foreach(seed 1 4)
    add_test(NAME Swarm.NoisyHosts${seed} COMMAND ldfs_simulate --seed ${seed} ${noisy_run}
             --max-copied 0.02)
  endforeach()
  add_test(NAME Swarm.NoisyHostsAndAKilledServer COMMAND ldfs_simulate --seed 4 ${noisy_run}
           --kill --start 0.6)
  # N560: this schedule takes 1.7 times its ideal time. Another may pass, but no call may fail.
  add_test(NAME Swarm.KnownFailureNoisyHosts COMMAND ldfs_simulate --seed 3 ${noisy_hosts}
           --max-ratio 1.5)
  set_tests_properties(Swarm.KnownFailureNoisyHosts PROPERTIES
                       PASS_REGULAR_EXPRESSION "\npassed\n;FAILED: [^\n]*, expected at most")
  # K57: on some schedules it misses a limit. A failed call or a wrong history still fails the test.
  add_test(NAME Swarm.KnownFailureBalancingOf12Servers COMMAND ldfs_simulate --seed 5 balancing
           --servers 12 --clients 8 --writers 575 --seconds 8)
  set_tests_properties(Swarm.KnownFailureBalancingOf12Servers PROPERTIES
                       PASS_REGULAR_EXPRESSION "\npassed\n;FAILED: [^\n]*, expected at most")
  # N294. Any change of the messages changes the schedule, so it may also pass.
  add_test(NAME Swarm.KnownFailureSeed1007062 COMMAND ldfs_simulate --seed 1007062 --seeds 1)
  set_tests_properties(Swarm.KnownFailureSeed1007062 PROPERTIES PASS_REGULAR_EXPRESSION
                       "0 of 1 seeds failed;not healthy[^\n]* lost=1 ")
  # N961. It may pass for the same reason.
  foreach(seed 95003980 95019436 95044632)
    add_test(NAME Swarm.KnownFailureSeed${seed} COMMAND ldfs_simulate --seed ${seed} --seeds 1)
    set_tests_properties(Swarm.KnownFailureSeed${seed} PROPERTIES PASS_REGULAR_EXPRESSION
                         "0 of 1 seeds failed;timeout exceeded")
  endforeach()
endif()
