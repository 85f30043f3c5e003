// A vector that takes one pointer while it is empty, for the lists that few of the map's groups
// have.
#pragma once

#include <algorithm>
#include <initializer_list>
#include <memory>
#include <vector>

namespace picket {

template <class Element>
class ThinVector {
 public:
  using value_type = Element;
  using iterator = Element*;
  using const_iterator = const Element*;

  ThinVector() = default;
  // NOLINTNEXTLINE(google-explicit-constructor): it stands in for a vector.
  ThinVector(std::vector<Element> elements) {
    if (!elements.empty()) elements_ = std::make_unique<std::vector<Element>>(std::move(elements));
  }
  ThinVector(std::initializer_list<Element> elements) : ThinVector(std::vector(elements)) {}
  ThinVector(const ThinVector& other)
      : ThinVector(std::vector<Element>(other.begin(), other.end())) {}
  ThinVector(ThinVector&&) noexcept = default;
  ThinVector& operator=(const ThinVector& other) {
    if (this != &other) *this = ThinVector(other);
    return *this;
  }
  ThinVector& operator=(ThinVector&&) noexcept = default;
  ~ThinVector() = default;

  [[nodiscard]] bool empty() const { return elements_ == nullptr; }
  [[nodiscard]] size_t size() const { return empty() ? 0 : elements_->size(); }
  [[nodiscard]] iterator begin() { return empty() ? nullptr : elements_->data(); }
  [[nodiscard]] iterator end() { return begin() + size(); }
  [[nodiscard]] const_iterator begin() const { return empty() ? nullptr : elements_->data(); }
  [[nodiscard]] const_iterator end() const { return begin() + size(); }
  [[nodiscard]] const Element& operator[](size_t index) const { return (*elements_)[index]; }
  [[nodiscard]] const Element& front() const { return elements_->front(); }
  [[nodiscard]] const Element& back() const { return elements_->back(); }
  [[nodiscard]] Element& back() { return elements_->back(); }

  void push_back(const Element& element) {
    if (empty()) elements_ = std::make_unique<std::vector<Element>>();
    elements_->push_back(element);
  }
  void clear() { elements_.reset(); }
  // Both return the number of elements that they have removed.
  template <class Predicate>
  size_t erase_if(const Predicate& predicate) {
    const size_t erased_count = empty() ? 0 : std::erase_if(*elements_, predicate);
    if (size() == 0) clear();
    return erased_count;
  }
  size_t erase(Element value) {
    return erase_if([&](const Element& element) { return element == value; });
  }

  bool operator==(const ThinVector& other) const { return std::ranges::equal(*this, other); }

 private:
  std::unique_ptr<std::vector<Element>> elements_;  // Null or not empty.
};

}  // namespace picket
