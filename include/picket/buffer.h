// An immutable, reference-counted byte range. Copies and slices share the bytes, on any thread.
#pragma once

#include <cstddef>
#include <memory>
#include <string>
#include <string_view>
#include <utility>

namespace picket {

class Buffer {
 public:
  Buffer() = default;
  // `owner` keeps `bytes` alive.
  Buffer(std::shared_ptr<const void> owner, std::string_view bytes)
      : owner_(std::move(owner)), bytes_(bytes) {}

  static Buffer from_string(std::string bytes) {
    auto owner = std::make_shared<const std::string>(std::move(bytes));
    const std::string_view view = *owner;
    return {std::move(owner), view};
  }
  static Buffer copy_from(std::string_view bytes) {
    auto owner = std::make_shared_for_overwrite<char[]>(bytes.size());
    const std::string_view view(owner.get(), bytes.copy(owner.get(), bytes.size()));
    return {std::move(owner), view};
  }

  [[nodiscard]] const char* data() const { return bytes_.data(); }
  [[nodiscard]] size_t size() const { return bytes_.size(); }
  [[nodiscard]] bool empty() const { return bytes_.empty(); }
  [[nodiscard]] std::string_view view() const { return bytes_; }
  [[nodiscard]] const std::shared_ptr<const void>& owner() const { return owner_; }
  // Returns the part of [offset, offset + length) that lies within the buffer.
  [[nodiscard]] Buffer slice(size_t offset, size_t length = std::string_view::npos) const {
    return offset < size() ? Buffer(owner_, bytes_.substr(offset, length)) : Buffer();
  }

 private:
  std::shared_ptr<const void> owner_;
  std::string_view bytes_;
};

}  // namespace picket
