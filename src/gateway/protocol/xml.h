// Reads the XML of requests within limits, and writes the XML of responses.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace picket::gateway {

inline constexpr size_t kMaxXmlBytes = size_t{4} << 20;
inline constexpr size_t kMaxXmlDepth = 8;
inline constexpr size_t kMaxXmlTagCount = 100'000;

inline constexpr std::string_view kXmlDeclaration = "<?xml version=\"1.0\" encoding=\"UTF-8\"?>\n";

// False for text with a character that XML 1.0 cannot carry, not even as a reference.
bool is_xml_text(std::string_view text);

// A parser calls check_children() for each element that has children, and reads every other one
// with get_text() or find_text(). Then nothing in the document is ignored. All throw S3Error.
struct XmlElement {
  using Names = std::initializer_list<std::string_view>;

  std::string name;  // Without a namespace prefix.
  std::string text;
  std::vector<XmlElement> children;

  // Requires that the element has no children.
  [[nodiscard]] const std::string& get_text() const;
  // The same for the child `child_name`. get_text() also requires that it exists.
  [[nodiscard]] std::optional<std::string_view> find_text(std::string_view child_name) const;
  [[nodiscard]] std::string_view get_text(std::string_view child_name) const;
  // Requires that the element has no text, each of `unique_names` at most once, and no other
  // children than `repeated_names`.
  void check_children(Names unique_names, Names repeated_names = {}) const;
};

// Throws S3Error unless `document` is well-formed, is within the limits, has the root `root_name`,
// and has no document type, processing instruction or attribute other than a namespace's.
XmlElement parse_xml(std::string_view document, std::string_view root_name);

// Starts with kXmlDeclaration, and escapes all text, which must be UTF-8. Each name must outlive
// the writer.
class XmlWriter {
 public:
  explicit XmlWriter(std::string_view root_name);

  XmlWriter& open_element(std::string_view name);
  XmlWriter& close_element();
  XmlWriter& add_text(std::string_view text);
  XmlWriter& add_element(std::string_view name, std::string_view text);
  // URL-encodes a `key` that would make the whole document unreadable.
  XmlWriter& add_parsable_key(std::string_view name, std::string_view key);
  XmlWriter& add_number(std::string_view name, uint64_t value);
  XmlWriter& add_flag(std::string_view name, bool value);
  // For the fixed parts of long listings. It is not escaped, so it takes only a literal.
  template <size_t kSize>
  XmlWriter& add_markup(const char (&markup)[kSize]) {
    document_.append(markup, kSize - 1);
    return *this;
  }
  void reserve_bytes(size_t byte_count) { document_.reserve(byte_count); }
  // Closes the open elements.
  std::string finish_document();

 private:
  std::string document_;
  std::vector<std::string_view> open_names_;
};

}  // namespace picket::gateway
