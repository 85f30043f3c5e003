#include "gateway/operations/part_selection.h"

#include <algorithm>

#include "config/config_file.h"
#include "gateway/operations/object_attributes.h"

namespace picket::gateway {
namespace {

uint32_t get_part_number(const XmlElement& part) {
  const auto number = parse_unsigned<uint32_t>(trim_whitespace(part.get_text("PartNumber")));
  if (!number) throw_s3_error(kMalformedXml, "PartNumber must be a whole number");
  return *number;
}

std::string_view get_part_etag(const XmlElement& part) {
  return remove_quotes(trim_whitespace(part.get_text("ETag")));
}

const PartInfo& find_part(const XmlElement& element, const std::vector<PartInfo>& uploaded_parts) {
  const uint32_t number = get_part_number(element);
  const auto part = std::ranges::lower_bound(uploaded_parts, number, {}, &PartInfo::number);
  if (part == uploaded_parts.end() || part->number != number ||
      get_part_etag(element) != part->etag) {
    throw_s3_error(kInvalidPart, "part {} was not uploaded, or has another ETag", number);
  }
  const Checksum checksum = load_checksum(part->metadata);
  for (const XmlElement& child : element.children) {
    if (child.name == "PartNumber" || child.name == "ETag" || child.get_text().empty()) continue;
    if (checksum.kind == nullptr || child.name != checksum.kind->element ||
        child.text != checksum.value) {
      throw_s3_error(kInvalidPart, "part {} was uploaded with another {:?}", number, child.name);
    }
  }
  return *part;
}

Checksum derive_checksum(const std::vector<const PartInfo*>& parts, const ChecksumPlan& plan) {
  if (plan.kind == nullptr) return {};
  const Algorithm algorithm = plan.kind->algorithm;
  std::string combined;
  for (const PartInfo* part : parts) {
    const Checksum checksum = load_checksum(part->metadata);
    const std::optional<std::string> bytes = decode_base64(checksum.value);
    if (checksum.kind != plan.kind || !bytes) {
      throw_s3_error(kInvalidRequest, "part {} has no {} checksum", part->number, plan.kind->name);
    }
    if (plan.is_composite) {
      combined += *bytes;
    } else {
      combined = combine_crcs(algorithm, combined, *bytes, part->size);
    }
  }
  if (!plan.is_composite) return {plan.kind, encode_base64(combined)};
  return {plan.kind,
          fmt::format("{}-{}", encode_base64(compute_digest(algorithm, combined)), parts.size())};
}

}  // namespace

ChecksumPlan ChecksumPlan::create(const ChecksumKind* kind, std::string_view type) {
  if (kind == nullptr && type.empty()) return {};
  const bool is_crc64 = kind != nullptr && kind->algorithm == Algorithm::kCrc64Nvme;
  const ChecksumPlan plan{kind, type.empty() ? !is_crc64 : type == "COMPOSITE"};
  if (kind == nullptr || (!type.empty() && type != plan.get_type()) ||
      (plan.is_composite ? is_crc64 : !is_crc(kind->algorithm))) {
    throw_s3_error(kInvalidRequest, "the checksum type {:?} does not suit the algorithm", type);
  }
  return plan;
}

XmlElement parse_part_list(std::string_view document) {
  XmlElement request = parse_xml(document, "CompleteMultipartUpload");
  request.check_children({}, {"Part"});
  if (request.children.empty()) throw_s3_error(kMalformedXml, "the request lists no part");
  for (const XmlElement& part : request.children) {
    part.check_children({"PartNumber", "ETag", "ChecksumCRC32", "ChecksumCRC32C",
                         "ChecksumCRC64NVME", "ChecksumSHA1", "ChecksumSHA256"});
  }
  return request;
}

std::string compute_multipart_etag(const XmlElement& request) {
  Digest md5(Algorithm::kMd5);
  for (const XmlElement& part : request.children) {
    const std::string_view etag = get_part_etag(part);
    md5.add_bytes(decode_hex(etag).value_or(std::string(etag)));
  }
  return fmt::format("{}-{}", encode_hex(md5.finish_digest()), request.children.size());
}

PartSelection select_parts(const XmlElement& request, const std::vector<PartInfo>& uploaded_parts,
                           const ChecksumPlan& plan) {
  if (std::ranges::adjacent_find(request.children, std::greater_equal(), get_part_number) !=
      request.children.end()) {
    throw_s3_error(kInvalidPartOrder, "the part numbers must ascend");
  }
  std::vector<const PartInfo*> parts;
  parts.reserve(request.children.size());
  for (const XmlElement& element : request.children) {
    parts.push_back(&find_part(element, uploaded_parts));
  }
  PartSelection selection;
  for (const PartInfo* part : parts) {
    if (part != parts.back() && part->size < kMinPartBytes) {
      throw_s3_error(kEntityTooSmall, "part {} has {} bytes; each but the last needs {}",
                     part->number, part->size, kMinPartBytes);
    }
    selection.parts.push_back({part->number, part->version});
    selection.size += part->size;
  }
  selection.digests = {compute_multipart_etag(request), derive_checksum(parts, plan)};
  return selection;
}

}  // namespace picket::gateway
