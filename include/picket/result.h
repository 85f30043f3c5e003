// Status and Result: how every Picket call reports an expected failure.
#pragma once

#include <concepts>
#include <cstdint>
#include <string>
#include <utility>
#include <variant>

namespace picket {

enum class StatusCode : uint8_t {
  kOk,
  kNotFound,
  kNoBucket,
  kAlreadyExists,
  kNotEmpty,
  kConditionFailed,
  kInvalidArgument,
  kInvalidRange,
  kPermissionDenied,
  kUnavailable,     // The request definitely had no effect.
  kOverloaded,      // The request definitely had no effect.
  kOutcomeUnknown,  // A write may or may not have taken effect.
  kNoSpace,
  kCorruption,
  kIoError,
};

class [[nodiscard]] Status {
 public:
  Status() = default;
  Status(StatusCode code, std::string message) : code_(code), message_(std::move(message)) {}

  [[nodiscard]] bool ok() const { return code_ == StatusCode::kOk; }
  [[nodiscard]] StatusCode code() const { return code_; }
  [[nodiscard]] const std::string& message() const { return message_; }

 private:
  StatusCode code_ = StatusCode::kOk;
  std::string message_;
};

// Holds a value, or a Status that is not ok. Dereferencing a failed Result throws.
template <class T>
class [[nodiscard]] Result {
 public:
  Result(T value) : state_(std::move(value)) {}
  Result(Status status) : state_(std::move(status)) {}
  template <std::derived_from<T> Derived>
  Result(const Result<Derived>& other)
      : Result(other.ok() ? Result(static_cast<const T&>(*other)) : Result(other.status())) {}

  [[nodiscard]] bool ok() const { return state_.index() == 0; }
  [[nodiscard]] Status status() const { return ok() ? Status() : std::get<1>(state_); }
  T& operator*() & { return std::get<0>(state_); }
  const T& operator*() const& { return std::get<0>(state_); }
  T&& operator*() && { return std::get<0>(std::move(state_)); }
  T* operator->() { return &std::get<0>(state_); }
  const T* operator->() const { return &std::get<0>(state_); }

 private:
  std::variant<T, Status> state_;
};

}  // namespace picket
