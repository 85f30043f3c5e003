// Runs a BodyVerifier without a scrubber.
#pragma once

#include <memory>

#include "store/store.h"

namespace picket {

inline void continue_verifier(const std::shared_ptr<BodyVerifier>& verifier) {
  if (!verifier->get_resume_location()) return;
  verifier->run_step(1'000'000, [verifier](const auto&) { continue_verifier(verifier); });
}

// Returns at once. The verification continues on the store's loop.
inline void verify_all_bodies(Store& store, GroupId group) {
  continue_verifier(store.create_body_verifier({.groups = {group}}));
}

}  // namespace picket
