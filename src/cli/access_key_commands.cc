// `picket access-key`: the keys with which S3 clients sign their requests.
#include <algorithm>

#include "base/utf8.h"
#include "cli/commands.h"
#include "cli/output.h"
#include "cli/secret_input.h"
#include "config/config_file.h"
#include "deploy/access_key.h"
#include "gateway/auth/rights.h"
#include "gateway/protocol/text.h"

namespace picket {
namespace {

using std::chrono::system_clock;

struct AccessKeyArguments {
  std::string id;
  std::vector<std::string> confirmed_ids;
  std::string secret_file;
  std::string description;
  std::optional<std::string> expiry;
  // Each is BUCKET or BUCKET/PREFIX.
  std::vector<std::string> read_scopes;
  std::vector<std::string> write_scopes;
  std::map<proto::Right, std::vector<std::string>> scopes;
};

uint64_t parse_expiry(const std::string& text) {
  static const std::map<char, uint64_t> kUnitSeconds{
      {'s', 1}, {'m', 60}, {'h', 3600}, {'d', 86400}};
  const auto now = std::chrono::ceil<std::chrono::seconds>(system_clock::now());
  std::optional<gateway::WallSeconds> time = gateway::parse_iso_time(text);
  if (!text.empty() && kUnitSeconds.contains(text.back())) {
    const auto count = parse_unsigned<uint32_t>(text.substr(0, text.size() - 1));
    if (count) time = now + std::chrono::seconds(*count * kUnitSeconds.at(text.back()));
  }
  if (!time || *time <= now || *time > now + std::chrono::years(100)) {
    throw_error(StatusCode::kInvalidArgument,
                "--expires {:?} must be a time such as 2031-05-17T00:00:00Z or a duration such as "
                "90d, 12h, 15m or 30s, within the next 100 years",
                text);
  }
  return time->time_since_epoch().count();
}

void add_grant(proto::AccessKey& key, proto::Right right, std::string_view scope) {
  if (!is_valid_utf8(scope)) {
    throw_error(StatusCode::kInvalidArgument, "{:?} is not valid UTF-8", scope);
  }
  proto::Grant& grant = *key.add_grants();
  grant.set_right(right);
  grant.set_bucket(std::string(gateway::take_until(scope, '/')));
  if (scope.ends_with('*')) scope.remove_suffix(1);
  grant.set_prefix(std::string(scope));
}

bool has_prefix(const std::string& scope) { return scope.find('/') != std::string::npos; }

void add_rights(const AccessKeyArguments& arguments, proto::AccessKey& key) {
  if (arguments.expiry) key.set_expiry_time_s(parse_expiry(*arguments.expiry));
  for (const auto& [right, scopes] : arguments.scopes) {
    for (const std::string& scope : scopes) add_grant(key, right, scope);
  }
  const bool is_scoped = arguments.expiry || !key.grants().empty() ||
                         std::ranges::any_of(arguments.read_scopes, has_prefix) ||
                         std::ranges::any_of(arguments.write_scopes, has_prefix);
  std::map<std::string, proto::BucketPermission> permissions;
  for (const std::string& scope : arguments.read_scopes) {
    permissions[scope].set_read(true);
    add_grant(key, proto::RIGHT_GET, scope);
    add_grant(key, proto::RIGHT_LIST, scope);
  }
  for (const std::string& scope : arguments.write_scopes) {
    permissions[scope].set_write(true);
    add_grant(key, proto::RIGHT_PUT, scope);
    add_grant(key, proto::RIGHT_DELETE, scope);
    if (!has_prefix(scope)) add_grant(key, proto::RIGHT_CONFIGURE, scope);
  }
  if (key.grants().empty()) {
    throw_error(StatusCode::kInvalidArgument,
                "a key needs one of --read, --write, --get, --list, --put, --delete, --configure, "
                "--publish, --history and --purge");
  }
  if (is_scoped) return;
  // Gateways of every version understand this form.
  key.clear_grants();
  for (auto& [bucket, permission] : permissions) {
    permission.set_bucket(bucket);
    *key.add_permissions() = permission;
  }
}

proto::AdminResult fetch_keys(Session& session) {
  proto::AdminRequest request;
  request.mutable_list_access_keys()->set_includes_suspended_keys(true);
  request.mutable_list_access_keys()->set_start_after_key_id("");
  proto::AdminResult keys;
  while (true) {
    const proto::AdminResult page = session.run_command(request);
    keys.mutable_access_keys()->MergeFrom(page.access_keys());
    if (!page.has_more_keys() || page.access_keys().empty()) return keys;
    request.mutable_list_access_keys()->set_start_after_key_id(page.access_keys().rbegin()->id());
  }
}

void store_key(Session& session, const AccessKeyArguments& arguments, proto::AccessKey key) {
  if (!is_valid_utf8(arguments.description)) {
    throw_error(StatusCode::kInvalidArgument, "--description {:?} is not valid UTF-8",
                arguments.description);
  }
  key.set_description(arguments.description);
  add_rights(arguments, key);
  proto::AdminRequest request;
  *request.mutable_put_access_key() = std::move(key);
  session.run_command(request);
}

void create_key(Session& session, const AccessKeyArguments& arguments) {
  const proto::AccessKey key = generate_access_key();
  store_key(session, arguments, key);
  if (session.is_json()) {
    return print_json({{"access_key", key.id()}, {"secret_key", key.secret()}});
  }
  fmt::print("AWS_ACCESS_KEY_ID={}\nAWS_SECRET_ACCESS_KEY={}\n", key.id(), key.secret());
}

void import_key(Session& session, const AccessKeyArguments& arguments) {
  check_access_key_id(arguments.id);
  proto::AccessKey key;
  key.set_id(arguments.id);
  key.set_secret(read_secret(arguments.secret_file));
  if (std::ranges::count(fetch_keys(session).access_keys(), key.id(), &proto::AccessKey::id) > 0) {
    throw_error(StatusCode::kAlreadyExists, "access key {:?} exists; revoke it first", key.id());
  }
  store_key(session, arguments, key);
  if (session.is_json()) return print_json({{"access_key", key.id()}});
  fmt::print("imported access key {}\n", key.id());
}

// Such as "photos:get+list,photos/new/:put".
std::string format_grants(const proto::AccessKey& key) {
  std::map<std::string, std::vector<std::string>> rights;
  for (const proto::Grant& grant : gateway::list_grants(key)) {
    const std::string scope = grant.bucket() + (grant.prefix().empty() ? "" : "/" + grant.prefix());
    rights[scope].push_back(gateway::format_rights(gateway::make_rights(grant.right())));
  }
  std::vector<std::string> items;
  items.reserve(rights.size());
  for (const auto& [scope, names] : rights) {
    items.push_back(fmt::format("{}:{}", escape_text(scope), fmt::join(names, "+")));
  }
  return fmt::to_string(fmt::join(items, ","));
}

void list_keys(Session& session, const AccessKeyArguments& /*arguments*/) {
  const proto::AdminResult result = fetch_keys(session);
  if (session.is_json()) {
    Json keys = convert_to_json(result)["access_keys"];
    for (Json& key : keys) key.erase("secret");
    return print_json({{"access_keys", keys}});
  }
  std::vector<TableRow> rows{{"ID", "RIGHTS", "EXPIRES", "DESCRIPTION"}};
  for (const proto::AccessKey& key : result.access_keys()) {
    const system_clock::time_point expiry(std::chrono::seconds(key.expiry_time_s()));
    rows.push_back({escape_text(key.id()), format_grants(key),
                    key.expiry_time_s() == 0 ? "never" : format_time(expiry),
                    (key.is_suspended() ? "(suspended) " : "") + escape_text(key.description())});
  }
  print_table(rows);
}

void add_right_options(Command& command, AccessKeyArguments& arguments) {
  auto& scopes = arguments.scopes;
  command.add("--get", scopes[proto::RIGHT_GET], "It may read the objects of this scope")
      .add("--list", scopes[proto::RIGHT_LIST], "It may list them")
      .add("--put", scopes[proto::RIGHT_PUT], "It may upload and replace them")
      .add("--delete", scopes[proto::RIGHT_DELETE], "It may delete them")
      .add("--configure", scopes[proto::RIGHT_CONFIGURE],
           "It may set this bucket's CORS rules, lifecycle rules and events, and delete its "
           "policy; '*' also lets "
           "it create and delete buckets")
      .add("--publish", scopes[proto::RIGHT_PUBLISH],
           "With --configure and --get, it may set a policy that makes this scope public")
      .add("--history", scopes[proto::RIGHT_HISTORY],
           "It may read and list the versions of this scope")
      .add("--purge", scopes[proto::RIGHT_PURGE],
           "It may destroy those versions and delete markers")
      .add("--read", arguments.read_scopes, "--get and --list")
      .add("--write", arguments.write_scopes, "--put, --delete and, without a prefix, --configure")
      .add("--expires", arguments.expiry, "A time (2031-05-17T00:00:00Z) or a duration (90d, 12h)")
      .add("--description", arguments.description, "What the key is for")
      .set_footer(
          "A scope is BUCKET or BUCKET/PREFIX, and '*' is every bucket. Scopes may repeat.");
}

// Returns once no write that a revoked key has signed can commit. A primary answers a usage query
// only once it has the client's map, by which it refuses those writes, and has applied its log. A
// group that does not answer may commit a logged write whenever it recovers.
void fence_revoked_writes(Session& session, const std::string& key_id) {
  const ClusterMap map = session.fetch_map();
  Status status;
  // Any bucket that still exists involves every group.
  for (const auto& [id, bucket] : map.buckets) {
    status = session.get_client().get_bucket_usage(bucket.name).status();
    if (status.code() != StatusCode::kNoBucket) break;
  }
  if (status.ok() || status.code() == StatusCode::kNoBucket) return;
  throw_error(StatusCode::kOutcomeUnknown,
              "access key {:?} admits no new request, but its revocation is not confirmed, because "
              "a group may still commit an earlier write of it: repeat this command once every "
              "group is active ({})",
              key_id, status.message());
}

void revoke_key(Session& session, const AccessKeyArguments& arguments) {
  proto::AdminRequest request;
  request.mutable_revoke_access_key()->set_id(arguments.id);
  const Result<proto::AdminResult> result = session.get_threaded_client().run_command(request);
  // The repetition of a revocation that was not confirmed finds no key.
  if (result.ok() || result.status().code() == StatusCode::kNotFound) {
    fence_revoked_writes(session, arguments.id);
  }
  session.print_result(get_or_throw(result));
}

void confirm_keys(Session& session, const AccessKeyArguments& arguments) {
  proto::AdminRequest request;
  for (const std::string& id : arguments.confirmed_ids) {
    request.mutable_confirm_named_keys()->add_ids(id);
  }
  session.run_and_report(request);
}

}  // namespace

void add_access_key_commands(Command& program, Session& session) {
  const auto arguments = std::make_shared<AccessKeyArguments>();
  const auto bind = [&](auto action) { return session.bind_action(action, arguments); };
  Command keys = session.add_command(program, "access-key", "Manage S3 access keys");
  Command creation = session.add_command(keys, "create", "Create a key, and print its secret once");
  add_right_options(creation, *arguments);
  creation.set_action(bind(create_key));
  Command importer = session.add_command(keys, "import", "Store a key that clients already have");
  importer.add("ID", arguments->id, "The key's id")
      .add("--secret-file", arguments->secret_file, "The file with its secret; - is standard input")
      .require_option();
  add_right_options(importer, *arguments);
  importer.set_action(bind(import_key));
  session.add_command(keys, "list", "List the keys, without secrets").set_action(bind(list_keys));
  session.add_command(keys, "revoke", "Revoke a key")
      .add("ID", arguments->id, "The key's id")
      .set_action(bind(revoke_key));
  session.add_command(keys, "confirm", "Put keys in force that `monitor rebuild` suspended")
      .add("ID", arguments->confirmed_ids, "The ids of those that are still valid")
      .set_action(bind(confirm_keys));
}

}  // namespace picket
