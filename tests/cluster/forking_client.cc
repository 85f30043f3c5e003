// Usage: forking_client CLIENT_TOML. Prints the outcome of each call, in a child and in its parent.
#include <picket/blocking_client.h>
#include <sys/wait.h>
#include <unistd.h>

#include <iostream>

namespace {

using namespace picket;

void print_outcome(const char* call, const Status& status) {
  std::cout << call << ": " << (status.ok() ? "ok" : status.message()) << '\n' << std::flush;
}

Status write_text(ObjectWriter& writer, const char* text) {
  return wait_for_result<Status>([&](auto done) { writer.write(Buffer::copy_from(text), done); });
}

}  // namespace

int main(int /*argument_count*/, char** arguments) {
  const ClientOptions options{.config_path = arguments[1]};
  auto client = BlockingClient::connect(options);
  if (!client.ok()) return 1;
  const auto writer = client->get_async_client().open_writer("photos", "streamed");
  print_outcome("parent write", write_text(*writer, "before "));

  if (fork() == 0) {
    print_outcome("inherited get", client->get("photos", "a").status());
    print_outcome("inherited write", write_text(*writer, "child "));
    auto own_client = BlockingClient::connect(options);
    if (!own_client.ok()) return 1;
    print_outcome("child get", own_client->get("photos", "a").status());
    return 0;  // Destroys the inherited writer and client.
  }
  int child_status = 1;
  wait(&child_status);
  print_outcome("parent write", write_text(*writer, "after"));
  const auto version =
      wait_for_result<Result<Version>>([&](auto done) { writer->commit({}, done); });
  print_outcome("parent commit", version.status());
  return child_status == 0 ? 0 : 1;
}
