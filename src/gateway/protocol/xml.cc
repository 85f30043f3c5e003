#include "gateway/protocol/xml.h"

#include <algorithm>
#include <array>
#include <charconv>
#include <pugixml.hpp>

#include "base/utf8.h"
#include "gateway/operations/feature_check.h"
#include "gateway/protocol/s3_error.h"
#include "gateway/protocol/text.h"

namespace picket::gateway {
namespace {

constexpr auto kIsSpecial = [] {
  std::array<bool, 256> table{};
  for (size_t byte = 0; byte < table.size(); ++byte) {
    table[byte] = byte < ' ' || byte == '&' || byte == '<' || byte == '>';
  }
  return table;
}();

// Bounds the length of an error message.
constexpr size_t kMaxQuotedBytes = 100;

bool is_whitespace(std::string_view text) {
  return text.find_first_not_of(" \t\r\n") == std::string_view::npos;
}

// `reference` is the text between "&" and ";".
bool is_valid_reference(std::string_view reference) {
  constexpr uint32_t kFirstSurrogate = 0xd800;
  constexpr uint32_t kLastSurrogate = 0xdfff;
  constexpr uint32_t kMaxCodePoint = 0x10ffff;
  if (!reference.starts_with('#')) return is_listed("amp apos gt lt quot", reference);
  const bool is_hexadecimal = reference.starts_with("#x");
  const std::string_view digits = reference.substr(is_hexadecimal ? 2 : 1);
  uint32_t code_point = 0;
  const char* end =
      std::from_chars(digits.begin(), digits.end(), code_point, is_hexadecimal ? 16 : 10).ptr;
  return end == digits.end() && code_point != 0 && code_point <= kMaxCodePoint &&
         (code_point < kFirstSurrogate || code_point > kLastSurrogate);
}

// pugixml ends a text at a NUL character and keeps a reference that it does not know as text, both
// of which would turn one key into another. It also accepts bytes that are not UTF-8, which a
// response must not repeat.
void check_characters(std::string_view document) {
  if (document.find('\0') != std::string_view::npos || !is_valid_utf8(document)) {
    throw_s3_error(kMalformedXml, "the XML has a NUL or is not valid UTF-8");
  }
  for (size_t offset = 0; (offset = document.find_first_of("&<", offset)) < document.size();) {
    const std::string_view rest = document.substr(offset);
    if (rest.starts_with("<![CDATA[")) {
      offset = document.find("]]>", offset);
    } else if (rest.starts_with("<!--")) {
      offset = document.find("-->", offset + std::string_view("<!--").size());
    } else if (rest.starts_with('<') || (rest.find(';') != std::string_view::npos &&
                                         is_valid_reference(rest.substr(1, rest.find(';') - 1)))) {
      ++offset;
    } else {
      throw_s3_error(kMalformedXml, "the \"&\" at byte {} of the XML starts no valid reference",
                     offset);
    }
  }
}

// A "<" in a value, which is not well-formed, would hide the text after it from check_characters().
void check_attributes(const pugi::xml_node& node, std::string_view supported_names) {
  for (const pugi::xml_attribute& attribute : node.attributes()) {
    const std::string_view name = attribute.name();
    if (is_listed(supported_names, name) &&
        std::string_view(attribute.value()).find('<') == std::string_view::npos) {
      continue;
    }
    throw_s3_error(kMalformedXml, "the attribute {:?} is not supported in {:?}",
                   name.substr(0, kMaxQuotedBytes),
                   std::string_view(node.name()).substr(0, kMaxQuotedBytes));
  }
}

XmlElement convert_element(const pugi::xml_node& node, size_t depth) {
  if (depth > kMaxXmlDepth) {
    throw_s3_error(kMalformedXml, "the XML is nested deeper than {} elements", kMaxXmlDepth);
  }
  check_attributes(node, "xmlns xmlns:*");
  const std::string_view name = node.name();
  XmlElement element{std::string(name.substr(name.find(':') + 1))};
  for (const pugi::xml_node& child : node.children()) {
    if (child.type() == pugi::node_element) {
      element.children.push_back(convert_element(child, depth + 1));
    } else if (child.type() == pugi::node_pcdata || child.type() == pugi::node_cdata) {
      element.text += child.value();
    } else if (child.type() == pugi::node_declaration && depth == 0 && element.children.empty()) {
      check_attributes(child, "version encoding standalone");
    } else {
      throw_s3_error(kMalformedXml, "the XML has a document type or a processing instruction");
    }
  }
  return element;
}

}  // namespace

bool is_xml_text(std::string_view text) {
  const auto is_forbidden = [](unsigned char byte) {
    return byte < ' ' && byte != '\t' && byte != '\n' && byte != '\r';
  };
  return std::ranges::none_of(text, is_forbidden) &&
         text.find("\uFFFE") == std::string_view::npos &&
         text.find("\uFFFF") == std::string_view::npos;
}

const std::string& XmlElement::get_text() const {
  if (!children.empty()) check_children({});
  return text;
}

std::optional<std::string_view> XmlElement::find_text(std::string_view child_name) const {
  const auto child = std::ranges::find(children, child_name, &XmlElement::name);
  if (child == children.end()) return std::nullopt;
  return child->get_text();
}

std::string_view XmlElement::get_text(std::string_view child_name) const {
  const std::optional<std::string_view> child_text = find_text(child_name);
  if (!child_text) throw_s3_error(kMalformedXml, "the element {:?} has no {}", name, child_name);
  return *child_text;
}

void XmlElement::check_children(Names unique_names, Names repeated_names) const {
  for (const XmlElement& child : children) {
    if (std::ranges::count(unique_names, child.name) == 0 &&
        std::ranges::count(repeated_names, child.name) == 0) {
      throw_s3_error(kNotImplemented, "the element {:?} is not supported in {:?}",
                     child.name.substr(0, kMaxQuotedBytes), name);
    }
  }
  for (const std::string_view child_name : unique_names) {
    if (std::ranges::count(children, child_name, &XmlElement::name) <= 1) continue;
    throw_s3_error(kMalformedXml, "the element {:?} has {} twice", name, child_name);
  }
  if (!is_whitespace(text)) {
    throw_s3_error(kMalformedXml, "the element {:?} takes no text, and has {:?}", name,
                   text.substr(0, kMaxQuotedBytes));
  }
}

XmlElement parse_xml(std::string_view document, std::string_view root_name) {
  if (document.size() > kMaxXmlBytes ||
      static_cast<size_t>(std::ranges::count(document, '<')) > kMaxXmlTagCount) {
    throw_s3_error(kMessageTooLong, "the XML exceeds {} bytes or {} tags", kMaxXmlBytes,
                   kMaxXmlTagCount);
  }
  check_characters(document);
  // Without these, pugixml drops the nodes that are refused below, and text beside the root.
  constexpr unsigned kParseOptions = pugi::parse_default | pugi::parse_ws_pcdata |
                                     pugi::parse_doctype | pugi::parse_pi |
                                     pugi::parse_declaration | pugi::parse_fragment;
  pugi::xml_document tree;
  const pugi::xml_parse_result result =
      tree.load_buffer(document.data(), document.size(), kParseOptions, pugi::encoding_utf8);
  if (!result) {
    throw_s3_error(kMalformedXml, "the XML is malformed at byte {}: {}", result.offset,
                   result.description());
  }
  XmlElement top_level = convert_element(tree, 0);
  if (top_level.children.size() != 1 || top_level.children.front().name != root_name ||
      !is_whitespace(top_level.text)) {
    throw_s3_error(kMalformedXml, "the XML must have the one root {}, and no text beside it",
                   root_name);
  }
  return std::move(top_level.children.front());
}

XmlWriter::XmlWriter(std::string_view root_name) : open_names_{root_name} {
  // botocore finds the code of an error only outside a namespace.
  document_ =
      fmt::format("{}<{}{}>", kXmlDeclaration, root_name,
                  root_name == "Error" ? "" : " xmlns=\"http://s3.amazonaws.com/doc/2006-03-01/\"");
}

XmlWriter& XmlWriter::open_element(std::string_view name) {
  open_names_.push_back(name);
  document_ += '<';
  document_ += name;
  document_ += '>';
  return *this;
}

XmlWriter& XmlWriter::close_element() {
  document_ += "</";
  document_ += open_names_.back();
  document_ += '>';
  open_names_.pop_back();
  return *this;
}

XmlWriter& XmlWriter::add_text(std::string_view text) {
  const auto is_special = [](unsigned char byte) { return kIsSpecial[byte]; };
  while (true) {
    const auto* special = std::ranges::find_if(text, is_special);
    document_.append(text.data(), special - text.begin());
    if (special == text.end()) return *this;
    document_ += *special == '&'   ? "&amp;"
                 : *special == '<' ? "&lt;"
                 : *special == '>' ? "&gt;"
                                   : fmt::format("&#{};", int{*special});
    text = {special + 1, text.end()};
  }
}

XmlWriter& XmlWriter::add_element(std::string_view name, std::string_view text) {
  return open_element(name).add_text(text).close_element();
}

XmlWriter& XmlWriter::add_parsable_key(std::string_view name, std::string_view key) {
  return is_xml_text(key) ? add_element(name, key)
                          : add_element(name, encode_uri(key, UriPart::kPath));
}

XmlWriter& XmlWriter::add_number(std::string_view name, uint64_t value) {
  return add_element(name, fmt::format_int(value).c_str());
}

XmlWriter& XmlWriter::add_flag(std::string_view name, bool value) {
  return add_element(name, value ? "true" : "false");
}

std::string XmlWriter::finish_document() {
  while (!open_names_.empty()) close_element();
  return std::move(document_);
}

}  // namespace picket::gateway
