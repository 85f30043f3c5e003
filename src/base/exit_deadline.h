// Bounds the time that an ending process spends on writing to a blocked standard error.
#pragma once

#include <unistd.h>

#include <csignal>

namespace picket {

// Runs `end_process` as a signal handler if the process still exists in 5 s.
inline void set_exit_deadline(void (*end_process)(int)) {
  constexpr unsigned kTimeoutS = 5;
  std::signal(SIGALRM, end_process);
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGALRM);
  pthread_sigmask(SIG_UNBLOCK, &signals, nullptr);
  alarm(kTimeoutS);
}

}  // namespace picket
