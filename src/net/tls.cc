#include "net/tls.h"

#include <fmt/format.h>
#include <openssl/ssl.h>

#include <array>
#include <cstring>
#include <optional>

#include "base/check.h"
#include "net/fork_guard.h"
#include "net/openssl.h"

namespace picket {
namespace {

constexpr size_t kRecordBytes = SSL3_RT_MAX_PLAIN_LENGTH;
constexpr size_t kChannelBindingBytes = 32;

Status make_load_error(std::string_view setting, const std::string& path) {
  return take_load_error(fmt::format("{} {:?}", setting, path));
}

// Returns X509_V_OK or the error. `chain` has the intermediate certificates.
int verify_server_chain(X509_STORE* store, X509* certificate, STACK_OF(X509) * chain) {
  const OpenSslPointer<X509_STORE_CTX, X509_STORE_CTX_free> context(X509_STORE_CTX_new());
  PICKET_CHECK(context && X509_STORE_CTX_init(context.get(), store, certificate, chain) == 1 &&
               X509_STORE_CTX_set_default(context.get(), "ssl_server") == 1);
  return X509_verify_cert(context.get()) == 1 ? X509_V_OK : X509_STORE_CTX_get_error(context.get());
}

// An application gets no SIGHUP, so a certificate that the loaded CAs do not verify is checked
// against the current content of tls_ca_file.
int verify_peer(X509_STORE_CTX* context, void* ca_path) {
  if (X509_verify_cert(context) == 1) return 1;
  const OpenSslPointer<X509_STORE, X509_STORE_free> store(X509_STORE_new());
  const bool is_verified =
      store && X509_STORE_set1_param(store.get(), X509_STORE_CTX_get0_param(context)) == 1 &&
      X509_STORE_load_file(store.get(), static_cast<const char*>(ca_path)) == 1 &&
      verify_server_chain(store.get(), X509_STORE_CTX_get0_cert(context),
                          X509_STORE_CTX_get0_untrusted(context)) == X509_V_OK;
  ERR_clear_error();
  if (is_verified) X509_STORE_CTX_set_error(context, X509_V_OK);
  return is_verified ? 1 : 0;
}

SSL* create_session(SSL_CTX* context) {
  const ForkGuard guard;
  return SSL_new(context);
}

}  // namespace

Result<TlsContext> TlsContext::create(const NetSettings& settings) {
  TlsContext result;
  result.has_authority_ = !settings.tls_ca_file.empty();
  result.has_certificate_ = !settings.tls_certificate_file.empty();
  if (!result.has_authority_ && !result.has_certificate_) return result;

  result.context_ = {SSL_CTX_new(TLS_method()), [](SSL_CTX* unused_context) {
                       const ForkGuard guard;
                       SSL_CTX_free(unused_context);
                     }};
  result.bio_method_ = {BIO_meth_new(BIO_TYPE_SOURCE_SINK, "picket"), BIO_meth_free};
  SSL_CTX* context = result.context_.get();
  BIO_METHOD* method = result.bio_method_.get();
  PICKET_CHECK(context != nullptr && method != nullptr);
  BIO_meth_set_read(method, TlsSession::read_input);
  BIO_meth_set_write(method, TlsSession::write_output);
  BIO_meth_set_ctrl(
      method, [](BIO*, int command, auto, void*) -> decltype(BIO_ctrl(nullptr, 0, 0, nullptr)) {
        return command == BIO_CTRL_FLUSH ? 1 : 0;
      });
  SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION);
  SSL_CTX_set_ciphersuites(context, "TLS_AES_128_GCM_SHA256:TLS_CHACHA20_POLY1305_SHA256");
  SSL_CTX_set_mode(context, SSL_MODE_RELEASE_BUFFERS);
  SSL_CTX_set_num_tickets(context, 0);
  SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);

  if (result.has_authority_ &&
      SSL_CTX_load_verify_file(context, settings.tls_ca_file.c_str()) != 1) {
    return make_load_error("tls_ca_file", settings.tls_ca_file);
  }
  result.ca_path_ = std::make_shared<std::string>(settings.tls_ca_file);
  SSL_CTX_set_cert_verify_callback(context, verify_peer, result.ca_path_->data());
  if (!result.has_certificate_) return result;
  if (SSL_CTX_use_certificate_chain_file(context, settings.tls_certificate_file.c_str()) != 1) {
    return make_load_error("tls_certificate_file", settings.tls_certificate_file);
  }
  if (SSL_CTX_use_PrivateKey_file(context, settings.tls_key_file.c_str(), SSL_FILETYPE_PEM) != 1 ||
      SSL_CTX_check_private_key(context) != 1) {
    return make_load_error("tls_key_file", settings.tls_key_file);
  }
  // The peer has the CA already, so sending it would only cost bytes and parsing.
  SSL_CTX_set_mode(context, SSL_MODE_NO_AUTO_CHAIN);
  return result;
}

Status TlsContext::verify_own_certificate() const {
  if (!has_authority_ || !has_certificate_) return {};
  STACK_OF(X509)* chain = nullptr;
  SSL_CTX_get0_chain_certs(context_.get(), static_cast<void*>(&chain));
  const int result = verify_server_chain(SSL_CTX_get_cert_store(context_.get()),
                                         SSL_CTX_get0_certificate(context_.get()), chain);
  ERR_clear_error();
  if (result == X509_V_OK) return {};
  return {StatusCode::kInvalidArgument,
          fmt::format("tls_ca_file does not verify tls_certificate_file: {}",
                      X509_verify_cert_error_string(result))};
}

TlsSession::TlsSession(const TlsContext& context, bool is_initiator, size_t& total_queued_bytes)
    : context_(context),
      session_(create_session(context.context_.get())),
      output_(total_queued_bytes) {
  const ForkGuard guard;
  BIO* bio = BIO_new(context.bio_method_.get());
  PICKET_CHECK(session_ != nullptr && bio != nullptr);
  BIO_set_data(bio, this);
  BIO_set_init(bio, 1);
  SSL_set_bio(session_, bio, bio);
  if (is_initiator) {
    SSL_set_verify(session_, SSL_VERIFY_PEER, nullptr);
    SSL_set_connect_state(session_);
  } else {
    SSL_set_accept_state(session_);
  }
}

TlsSession::~TlsSession() {
  const ForkGuard guard;
  SSL_free(session_);
}

Result<size_t> TlsSession::decrypt_bytes(std::string_view& ciphertext, std::span<char> plaintext) {
  std::optional<ForkGuard> guard;
  if (!is_established()) guard.emplace();
  input_ = ciphertext;
  size_t size = 0;
  ERR_clear_error();  // SSL_get_error() requires it.
  const int result = SSL_read_ex(session_, plaintext.data(), plaintext.size(), &size);
  ciphertext = std::exchange(input_, {});
  if (result != 1 && SSL_get_error(session_, result) != SSL_ERROR_WANT_READ) return get_error();
  return size;
}

Status TlsSession::encrypt_bytes(SendQueue& plaintext, SendQueue& ciphertext) {
  std::array<iovec, 64> ranges;           // Filled before use.
  std::array<char, kRecordBytes> record;  // Filled before use.
  while (!plaintext.empty() && ciphertext.size() < kBatchBytes) {
    const size_t range_count = plaintext.get_ranges(ranges);
    const void* data = ranges[0].iov_base;
    size_t size = std::min(ranges[0].iov_len, kRecordBytes);
    if (range_count > 1 && size < kRecordBytes) {
      // Small messages share one record, because each record has a fixed cost.
      data = record.data();
      size = 0;
      for (const iovec& range : std::span(ranges).first(range_count)) {
        const size_t count = std::min(range.iov_len, kRecordBytes - size);
        std::memcpy(std::span(record).subspan(size).data(), range.iov_base, count);
        size += count;
      }
    }
    size_t written_count = 0;
    write_target_ = &ciphertext;
    const int result = SSL_write_ex(session_, data, size, &written_count);
    write_target_ = &output_;
    if (result != 1) return get_error();
    plaintext.consume_bytes(written_count);
  }
  return {};
}

bool TlsSession::is_established() const { return SSL_is_init_finished(session_) == 1; }

// The tls-exporter binding of RFC 9266.
std::string TlsSession::get_channel_binding() const {
  const ForkGuard guard;
  constexpr std::string_view kLabel = "EXPORTER-Channel-Binding";
  std::string binding(kChannelBindingBytes, '\0');
  const int result =
      SSL_export_keying_material(session_, get_writable_data(binding), binding.size(),
                                 kLabel.data(), kLabel.size(), nullptr, 0, 0);
  PICKET_CHECK(result == 1);
  return binding;
}

int TlsSession::read_input(BIO* bio, char* data, int size) {
  std::string_view& input = static_cast<TlsSession*>(BIO_get_data(bio))->input_;
  BIO_clear_retry_flags(bio);
  if (input.empty()) {
    BIO_set_retry_read(bio);
    return -1;
  }
  const size_t count = input.copy(data, static_cast<size_t>(size));
  input.remove_prefix(count);
  return static_cast<int>(count);
}

int TlsSession::write_output(BIO* bio, const char* data, int size) {
  SendQueue& output = *static_cast<TlsSession*>(BIO_get_data(bio))->write_target_;
  // Only a peer that requests key updates and reads no reply gets this far.
  if (output.size() > 2 * kBatchBytes) return -1;
  output.append_bytes({data, static_cast<size_t>(size)});
  return size;
}

Status TlsSession::get_error() const {
  const ForkGuard guard;
  std::string reason = take_openssl_error();
  if (const auto result = SSL_get_verify_result(session_); result != X509_V_OK) {
    reason = fmt::format("{} ({})", reason, X509_verify_cert_error_string(result));
  }
  return {StatusCode::kPermissionDenied, "TLS failed: " + reason};
}

}  // namespace picket
