// `picket destination`: the servers to which gateways may send events and replicate objects.
#include <openssl/pem.h>

#include <algorithm>

#include "base/http_url.h"
#include "base/utf8.h"
#include "cli/commands.h"
#include "cli/output.h"
#include "cli/secret_input.h"
#include "config/small_file.h"
#include "gateway/protocol/text.h"
#include "monitor_client/destination_rules.h"
#include "net/credential.h"
#include "net/openssl.h"

namespace picket {
namespace {

struct DestinationArguments {
  std::string name;
  std::string url;
  std::vector<std::string> buckets;
  std::optional<std::string> access_key;
  std::optional<std::string> secret_file;
  std::optional<std::string> ca_file;
  std::string region = "us-east-1";
};

proto::AdminResult fetch_destinations(Session& session) {
  proto::AdminRequest request;
  request.mutable_list_destinations();
  return session.run_command(request);
}

// Returns only the certificates, so that a private key in the same file stays on this host.
std::string read_certificates(const std::string& path) {
  const std::string text = get_or_throw(read_small_file(path));
  const OpenSslPointer<BIO, BIO_free> input(
      BIO_new_mem_buf(text.data(), static_cast<int>(text.size())));
  const OpenSslPointer<BIO, BIO_free> output(BIO_new(BIO_s_mem()));
  while (const OpenSslPointer<X509, X509_free> certificate{
      PEM_read_bio_X509(input.get(), nullptr, nullptr, nullptr)}) {
    PEM_write_bio_X509(output.get(), certificate.get());
  }
  const bool is_at_end = ERR_GET_REASON(ERR_peek_last_error()) == PEM_R_NO_START_LINE;
  ERR_clear_error();
  char* data = nullptr;
  const size_t size = BIO_get_mem_data(output.get(), &data);
  if (size == 0 || !is_at_end) {
    throw_error(StatusCode::kInvalidArgument, "--ca-file {:?} must hold PEM certificates", path);
  }
  return {data, size};
}

proto::Destination make_destination(const DestinationArguments& arguments) {
  get_or_throw(HttpUrl::parse(arguments.url));
  for (const std::string& text :
       {arguments.name, arguments.region, fmt::to_string(fmt::join(arguments.buckets, " "))}) {
    if (!is_valid_utf8(text))
      throw_error(StatusCode::kInvalidArgument, "{:?} is not valid UTF-8", text);
  }
  proto::Destination destination;
  destination.set_name(arguments.name);
  destination.set_url(arguments.url);
  destination.set_region(arguments.region);
  for (const std::string& bucket : arguments.buckets) destination.add_buckets(bucket);
  if (arguments.access_key) {
    check_access_key_id(*arguments.access_key);
    destination.set_access_key(*arguments.access_key);
  }
  if (arguments.secret_file) destination.set_secret(read_secret(*arguments.secret_file));
  const std::string_view secret = destination.secret();
  if (secret.starts_with(kWebhookSecretPrefix) &&
      !gateway::decode_base64(secret.substr(kWebhookSecretPrefix.size()))) {
    throw_error(StatusCode::kInvalidArgument,
                "a secret that starts with {} must continue in base64", kWebhookSecretPrefix);
  }
  if (arguments.ca_file) destination.set_ca_certificates(read_certificates(*arguments.ca_file));
  return destination;
}

void add_destination(Session& session, const DestinationArguments& arguments) {
  constexpr size_t kSecretBytes = 33;
  proto::AdminRequest request;
  proto::Destination& destination = *request.mutable_put_destination() =
      make_destination(arguments);
  const bool needs_secret =
      !arguments.secret_file && std::ranges::count(fetch_destinations(session).destinations(),
                                                   arguments.name, &proto::Destination::name) == 0;
  if (!needs_secret) return session.run_and_report(request);
  if (arguments.access_key)
    throw_error(StatusCode::kInvalidArgument, "--access-key needs --secret-file");
  destination.set_secret(std::string(kWebhookSecretPrefix) +
                         gateway::encode_base64(generate_random_bytes(kSecretBytes)));
  const std::string message = session.run_command(request).message();
  if (session.is_json())
    return print_json({{"message", message}, {"secret", destination.secret()}});
  fmt::print(stderr, "{}\n", message);
  fmt::print("WEBHOOK_SECRET={}\n", destination.secret());
}

void list_destinations(Session& session, const DestinationArguments& /*arguments*/) {
  const proto::AdminResult result = fetch_destinations(session);
  if (session.is_json()) {
    Json destinations = convert_to_json(result)["destinations"];
    for (Json& destination : destinations) destination.erase("secret");
    return print_json({{"destinations", destinations}});
  }
  std::vector<TableRow> rows{{"NAME", "URL", "BUCKETS", "ACCESS KEY", "CA"}};
  for (const proto::Destination& destination : result.destinations()) {
    rows.push_back({destination.name() + (destination.is_suspended() ? " (suspended)" : ""),
                    destination.url(), fmt::to_string(fmt::join(destination.buckets(), ",")),
                    destination.access_key().empty() ? "-" : escape_text(destination.access_key()),
                    destination.ca_certificates().empty() ? "-" : "private"});
  }
  print_table(rows);
}

void remove_destination(Session& session, const DestinationArguments& arguments) {
  proto::AdminRequest request;
  request.mutable_remove_destination()->set_name(make_valid_utf8(arguments.name));
  session.run_and_report(request);
}

}  // namespace

void add_destination_commands(Command& program, Session& session) {
  const auto arguments = std::make_shared<DestinationArguments>();
  const auto bind = [&](auto action) { return session.bind_action(action, arguments); };
  Command destinations = session.add_command(
      program, "destination", "Manage the servers that receive events and replicated objects");
  session
      .add_command(destinations, "add", "Register a destination, or replace the one of this name")
      .add("NAME", arguments->name, "The name in arn:picket:sqs:::NAME and in `picket replication`")
      .add("URL", arguments->url, "The webhook or the S3 server, as http[s]://HOST[:PORT][/PATH]")
      .add("--bucket", arguments->buckets, "A bucket that may use it, or '*'; may be repeated")
      .require_option()
      .add("--secret-file", arguments->secret_file,
           "The file with the signing secret; - is standard input")
      .add("--access-key", arguments->access_key,
           "For an S3 server: the id that the secret belongs to")
      .add("--region", arguments->region, "For an S3 server: its region")
      .add("--ca-file", arguments->ca_file, "Certificates (PEM) to trust instead of the system's")
      .set_footer(
          "Without --secret-file, an existing destination keeps its secret, and a new one gets a "
          "secret that is printed once. The URL's addresses must be in gateway_outbound_networks.")
      .set_action(bind(add_destination));
  session.add_command(destinations, "list", "List the destinations, without secrets")
      .set_action(bind(list_destinations));
  session.add_command(destinations, "remove", "Remove a destination that no bucket uses")
      .add("NAME", arguments->name, "The destination's name")
      .set_action(bind(remove_destination));
}

}  // namespace picket
