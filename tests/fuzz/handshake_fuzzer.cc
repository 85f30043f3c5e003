// No input may crash the credential parser or the handshake, and none may complete
// the handshake, because the fuzzer has no key.
#include "base/check.h"
#include "net/handshake.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace picket;
  static const Credential kCredential =
      *Credential::parse(derive_credential("fuzzer", CredentialRole::kNode));
  if (size == 0) return 0;
  const std::string bytes(data + 1, data + size);
  PICKET_CHECK(!Credential::parse("picket1-node-" + bytes).ok());

  const bool is_initiator = (data[0] & 1) != 0;
  const std::string stream = ((data[0] & 2) != 0 ? "" : "PCKT") + bytes;
  const size_t piece_size = 1 + (data[0] >> 2);
  Handshake handshake(
      kCredential, 0,
      is_initiator ? std::optional(Identity{CredentialRole::kMonitor, 0}) : std::nullopt,
      Lane::kData);
  std::string output;
  handshake.start_exchange("", output);
  for (size_t offset = 0; offset < stream.size(); offset += piece_size) {
    std::string_view input = std::string_view(stream).substr(offset, piece_size);
    if (!handshake.consume_input(input, output).ok()) break;
  }
  PICKET_CHECK(!handshake.is_complete());
  return 0;
}
