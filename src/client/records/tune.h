// Experiment only: reads a parameter of the relays from the environment.
#pragma once

#include <cstdlib>

#define tune(name, fallback)                                               \
  [] {                                                                     \
    static const char* const text = std::getenv("PICKET_TUNE_" name);      \
    return text == nullptr ? static_cast<int>(fallback) : std::atoi(text); \
  }()
