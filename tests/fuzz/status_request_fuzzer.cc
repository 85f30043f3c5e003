// Every request to the status server gets a response once it exceeds the header limit, or earlier.
#include "base/check.h"
#include "http/http_server.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const auto handler = [](std::string_view path) {
    return picket::HttpResponse{200, std::string(path)};
  };
  const std::string bytes(data, data + size);
  for (const std::string& request :
       {bytes, "GET /" + bytes, "GET / HTTP/1.1\r\n" + bytes + "\r\n\r\n"}) {
    const auto response = picket::answer_http_request(request, handler);
    PICKET_CHECK(response ? response->starts_with("HTTP/1.1 ")
                          : request.size() <= picket::kMaxHttpHeaderBytes);
  }
  return 0;
}
