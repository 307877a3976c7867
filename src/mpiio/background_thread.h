#pragma once

#include <csignal>
#include <system_error>
#include <thread>

namespace ldfs::mpiio {

// Starts a thread that receives none of the program's signals. `function` must call no MPI
// function. The result is not joinable if the process may have no more threads.
std::thread start_background_thread(auto function) {
  sigset_t blocked_signals;
  sigfillset(&blocked_signals);
  // An invalid buffer must still reach the program's crash handler.
  for (const int signal_number : {SIGSEGV, SIGBUS}) sigdelset(&blocked_signals, signal_number);
  sigset_t previous_signals;
  pthread_sigmask(SIG_SETMASK, &blocked_signals, &previous_signals);
  std::thread thread;
  try {
    thread = std::thread(std::move(function));
  } catch (const std::system_error&) {  // NOLINT(bugprone-empty-catch)
  }
  pthread_sigmask(SIG_SETMASK, &previous_signals, nullptr);
  return thread;
}

}  // namespace ldfs::mpiio
