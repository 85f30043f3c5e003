#include "net/resolver.h"

namespace picket {
namespace {

constexpr size_t kThreadCount = 4;
constexpr Duration kFallbackDelay = std::chrono::milliseconds(50);

}  // namespace

Resolver::Resolver(Reactor& reactor, Lookup lookup, Fallback fallback)
    : reactor_(reactor),
      lookup_(std::move(lookup)),
      fallback_(fallback),
      workers_(reactor, "picket-dns", kThreadCount) {}

void Resolver::resolve(const std::string& address, Callback done) {
  const auto result =
      std::make_shared<Addresses>(resolve_address(address, NameLookup::kNumericOnly));
  if (result->status().code() != StatusCode::kNotFound) return done(*result);
  Name& name = names_.try_emplace(address, reactor_).first->second;
  if (name.callbacks.empty() && !name.last_addresses.empty()) {
    name.fallback_timer.start(kFallbackDelay,
                              [&name] { run_callbacks(name, name.last_addresses); });
  }
  name.callbacks.push_back(std::move(done));
  if (std::exchange(name.is_resolving, true)) return;
  workers_.submit_work([this, result, address] { *result = lookup_(address); },
                       [this, &name, result] {
                         name.is_resolving = false;
                         if (result->ok() && fallback_ == Fallback::kLastAddresses) {
                           name.last_addresses = **result;
                         }
                         run_callbacks(name,
                                       name.last_addresses.empty() ? *result : name.last_addresses);
                       });
}

void Resolver::run_callbacks(Name& name, const Addresses& addresses) {
  name.fallback_timer.cancel();
  for (const Callback& callback : std::exchange(name.callbacks, {})) callback(addresses);
}

}  // namespace picket
