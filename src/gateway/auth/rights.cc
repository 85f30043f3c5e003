#include "gateway/auth/rights.h"

#include <fmt/format.h>

#include <array>
#include <string_view>

namespace picket::gateway {
namespace {

constexpr Rights kReadRights = kGetRight | kListRight;
constexpr Rights kWriteRights = kPutRight | kDeleteRight | kConfigureRight;

struct RightKind {
  proto::Right right;
  std::string_view name;
};

constexpr auto kRightKinds = std::to_array<RightKind>({{proto::RIGHT_GET, "get"},
                                                       {proto::RIGHT_LIST, "list"},
                                                       {proto::RIGHT_PUT, "put"},
                                                       {proto::RIGHT_DELETE, "delete"},
                                                       {proto::RIGHT_CONFIGURE, "configure"},
                                                       {proto::RIGHT_PUBLISH, "publish"},
                                                       {proto::RIGHT_HISTORY, "history"},
                                                       {proto::RIGHT_PURGE, "purge"}});

}  // namespace

Rights make_rights(proto::Right right) {
  return right != proto::RIGHT_NONE && proto::Right_IsValid(right) ? 1U << right : 0;
}

std::string format_rights(Rights rights) {
  std::vector<std::string_view> names;
  for (const RightKind& kind : kRightKinds) {
    if ((rights & make_rights(kind.right)) != 0) names.push_back(kind.name);
  }
  return fmt::to_string(fmt::join(names, " or "));
}

std::vector<proto::Grant> list_grants(const proto::AccessKey& key) {
  std::vector<proto::Grant> grants(key.grants().begin(), key.grants().end());
  for (const proto::BucketPermission& permission : key.permissions()) {
    const Rights rights =
        (permission.read() ? kReadRights : 0) | (permission.write() ? kWriteRights : 0);
    for (const RightKind& kind : kRightKinds) {
      if ((rights & make_rights(kind.right)) == 0) continue;
      proto::Grant& grant = grants.emplace_back();
      grant.set_right(kind.right);
      grant.set_bucket(permission.bucket());
    }
  }
  return grants;
}

}  // namespace picket::gateway
