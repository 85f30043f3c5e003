#include "http/status_server.h"

#include <sys/resource.h>

#include <fstream>

#include "http/http_server.h"
#include "http/prometheus_writer.h"
#include "http/status_page.h"
#include "proto/admin.pb.h"

namespace picket {
namespace {

double to_seconds(const timeval& time) {
  return static_cast<double>(time.tv_sec) + (static_cast<double>(time.tv_usec) / 1e6);
}

void collect_process_metrics(MetricSink& sink) {
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  sink.add_counter("process_cpu_seconds_total", "User and system CPU time of all threads.",
                   to_seconds(usage.ru_utime) + to_seconds(usage.ru_stime), "");
  double virtual_pages = 0;
  double resident_pages = 0;
  if (std::ifstream("/proc/self/statm") >> virtual_pages >> resident_pages) {
    sink.add_gauge("process_resident_memory_bytes", "Resident set size.",
                   resident_pages * getpagesize(), "");
  }
}

class HttpStatusServer final : public StatusServer {
 public:
  HttpStatusServer(EventLoop& loop, Descriptor socket, StatusSources sources)
      : loop_(loop),
        sources_(std::move(sources)),
        start_time_(loop.get_wall_time()),
        server_(loop.get_reactor(), std::move(socket),
                [this](std::string_view path) { return answer_request(path); }) {}

  [[nodiscard]] std::string get_address() const override { return server_.get_address(); }

 private:
  [[nodiscard]] HttpResponse answer_request(std::string_view path) const {
    if (path == "/metrics")
      return {200, format_metrics(), "text/plain; version=0.0.4; charset=utf-8"};
    if (path == "/healthz") return {200, "ok\n"};
    if (path == "/readyz") {
      const std::string reason = sources_.get_unready_reason();
      return reason.empty() ? HttpResponse{200, "ok\n"} : HttpResponse{503, reason + "\n"};
    }
    if (path == "/" && sources_.get_cluster_status) {
      return {200, render_status_page(sources_.get_cluster_status(), sources_.monitor_id),
              "text/html; charset=utf-8"};
    }
    if (path == "/status.js" && sources_.get_cluster_status) {
      return {200, std::string(get_status_script()), "text/javascript; charset=utf-8"};
    }
    return {404, "not found: the paths are /metrics, /healthz, /readyz and, on a monitor, /\n"};
  }

  [[nodiscard]] std::string format_metrics() const {
    PrometheusWriter writer;
    writer.add_gauge("ready", "1 if the server can serve requests.",
                     sources_.get_unready_reason().empty() ? 1 : 0, "");
    writer.add_gauge("process_start_time_seconds", "When the server started, since 1970.",
                     std::chrono::duration<double>(start_time_.time_since_epoch()).count(), "");
    collect_process_metrics(writer);
    loop_.collect_metrics(writer);
    sources_.collect_metrics(writer);
    return writer.format_text();
  }

  EventLoop& loop_;
  StatusSources sources_;
  std::chrono::system_clock::time_point start_time_;
  HttpServer server_;
};

}  // namespace

Result<std::unique_ptr<StatusServer>> StatusServer::start(EventLoop& loop,
                                                          const std::string& address,
                                                          StatusSources sources) {
  auto socket = open_listener(address);
  if (!socket.ok()) return socket.status();
  return std::unique_ptr<StatusServer>(
      std::make_unique<HttpStatusServer>(loop, *std::move(socket), std::move(sources)));
}

}  // namespace picket
