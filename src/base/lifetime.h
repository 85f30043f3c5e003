// Lets an object hand out callbacks that may outlive it.
#pragma once

#include <memory>
#include <utility>

namespace picket {

class Lifetime {
 public:
  Lifetime() = default;
  Lifetime(const Lifetime&) = delete;
  Lifetime& operator=(const Lifetime&) = delete;

  // Expires when this object is destroyed.
  [[nodiscard]] std::weak_ptr<void> get_token() const { return token_; }

  // Returns a callback that runs `callback` only while this object exists.
  template <class Callback>
  auto guard_callback(Callback callback) const {
    return [token = get_token(), callback = std::move(callback)](auto&&... arguments) mutable {
      if (!token.expired()) callback(std::forward<decltype(arguments)>(arguments)...);
    };
  }

 private:
  std::shared_ptr<char> token_ = std::make_shared<char>();
};

}  // namespace picket
