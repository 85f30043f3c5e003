// Stores an object, replaces it on the condition that nobody else has, and reads it back.
//
//   put_and_get DIR/client.toml
#include <picket/blocking_client.h>

#include <iostream>

namespace {

int report_failure(const char* step, const picket::Status& status) {
  std::cerr << "cannot " << step << ": " << status.message() << '\n';
  return 1;
}

}  // namespace

int main(int argc, char** argv) {
  if (argc != 2) {
    std::cerr << "usage: put_and_get CLIENT_TOML\n";
    return 2;
  }
  auto client = picket::BlockingClient::connect({.config_path = argv[1]});
  if (!client.ok()) return report_failure("connect", client.status());

  const picket::Status created = client->create_bucket("examples");
  if (!created.ok() && created.code() != picket::StatusCode::kAlreadyExists) {
    return report_failure("create the bucket", created);
  }

  const auto first = client->put("examples", "greeting.txt", picket::Buffer::copy_from("Hello"));
  if (!first.ok()) return report_failure("put", first.status());
  // With the colon, S3 serves the entry as a content header, and not as user metadata.
  const auto second =
      client->put("examples", "greeting.txt", picket::Buffer::copy_from("Hello, Picket"),
                  {.if_version = *first, .metadata = {{":content-type", "text/plain"}}});
  if (!second.ok()) return report_failure("replace", second.status());

  const auto object = client->get("examples", "greeting.txt");
  if (!object.ok()) return report_failure("get", object.status());
  std::cout << object->body.view() << " (" << object->info.size << " bytes)\n";
  return 0;
}
