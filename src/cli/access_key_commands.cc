// `picket access-key`: the keys with which S3 clients sign their requests.
#include "cli/commands.h"
#include "cli/output.h"
#include "deploy/access_key.h"

namespace picket {
namespace {

struct AccessKeyArguments {
  std::string id;
  std::string description;
  std::vector<std::string> readable_buckets;
  std::vector<std::string> writable_buckets;
};

void create_key(Session& session, const AccessKeyArguments& arguments) {
  std::map<std::string, proto::BucketPermission> permissions;
  for (const std::string& bucket : arguments.readable_buckets) permissions[bucket].set_read(true);
  for (const std::string& bucket : arguments.writable_buckets) permissions[bucket].set_write(true);
  if (permissions.empty()) {
    throw_error(StatusCode::kInvalidArgument, "a key needs --read BUCKET or --write BUCKET");
  }
  proto::AdminRequest request;
  proto::AccessKey& key = *request.mutable_put_access_key();
  key = generate_access_key();
  key.set_description(arguments.description);
  for (auto& [bucket, permission] : permissions) {
    permission.set_bucket(bucket);
    *key.add_permissions() = permission;
  }
  session.run_command(request);
  if (session.is_json()) {
    return print_json({{"access_key", key.id()}, {"secret_key", key.secret()}});
  }
  fmt::print("AWS_ACCESS_KEY_ID={}\nAWS_SECRET_ACCESS_KEY={}\n", key.id(), key.secret());
}

void list_keys(Session& session, const AccessKeyArguments& /*arguments*/) {
  proto::AdminRequest request;
  request.mutable_list_access_keys();
  const proto::AdminResult result = session.run_command(request);
  if (session.is_json()) {
    Json keys = convert_to_json(result)["access_keys"];
    for (Json& key : keys) key.erase("secret");
    return print_json({{"access_keys", keys}});
  }
  std::vector<TableRow> rows{{"ID", "PERMISSIONS", "DESCRIPTION"}};
  for (const proto::AccessKey& key : result.access_keys()) {
    std::vector<std::string> permissions;
    for (const proto::BucketPermission& permission : key.permissions()) {
      permissions.push_back(fmt::format("{}:{}{}", escape_text(permission.bucket()),
                                        permission.read() ? "r" : "",
                                        permission.write() ? "w" : ""));
    }
    rows.push_back({escape_text(key.id()), fmt::to_string(fmt::join(permissions, ",")),
                    escape_text(key.description())});
  }
  print_table(rows);
}

void revoke_key(Session& session, const AccessKeyArguments& arguments) {
  proto::AdminRequest request;
  request.mutable_revoke_access_key()->set_id(arguments.id);
  session.run_and_report(request);
}

}  // namespace

void add_access_key_commands(Command& program, Session& session) {
  const auto arguments = std::make_shared<AccessKeyArguments>();
  const auto bind = [&](auto action) { return session.bind_action(action, arguments); };
  Command keys =
      session.add_command(program, "access-key", "Create, list or revoke S3 access keys");
  session.add_command(keys, "create", "Create a key, and print its secret once")
      .add("--read", arguments->readable_buckets, "A bucket that it may read; '*' is every bucket")
      .add("--write", arguments->writable_buckets,
           "A bucket that it may write; '*' also lets it create buckets")
      .add("--description", arguments->description, "What the key is for")
      .set_action(bind(create_key));
  session.add_command(keys, "list", "List the keys, without secrets").set_action(bind(list_keys));
  session.add_command(keys, "revoke", "Revoke a key")
      .add("ID", arguments->id, "The key's id")
      .set_action(bind(revoke_key));
}

}  // namespace picket
