// The monitoring endpoints over a real socket, the metrics format and the status page.
#include "http/status_server.h"

#include <gmock/gmock.h>

#include <deque>

#include "http/http_server.h"
#include "http/prometheus_writer.h"
#include "http/status_page.h"
#include "unit/net/test_process.h"

namespace picket {
namespace {

using testing::AllOf;
using testing::EndsWith;
using testing::HasSubstr;
using testing::Not;
using testing::StartsWith;

proto::ClusterStatus make_status(uint32_t node_count) {
  proto::ClusterStatus status;
  status.set_health("ok");
  for (uint32_t id = 0; id < node_count; ++id) {
    proto::NodeStatus& node = *status.add_nodes();
    node.set_id(id);
    node.set_rack(id / 40);
    node.set_up(true);
    node.set_in(true);
    node.set_host("host-" + std::to_string(id));
  }
  return status;
}

class StatusServerTest : public testing::Test {
 protected:
  StatusServerTest() {
    const StatusSources sources{
        [](MetricSink& sink) { sink.add_gauge("answer", "An example.", 42, ""); },
        [this] { return is_ready_ ? "" : "not booted"; }, [] { return make_status(100'000); }};
    server_ = process_.run_on_loop(
        [&](EventLoop& loop) { return *StatusServer::start(loop, "127.0.0.1:0", sources); });
  }
  ~StatusServerTest() override {
    process_.run_on_loop([this](EventLoop&) { server_.reset(); });
  }

  std::string send_request(const std::string& request) {
    RawConnection connection(server_->get_address());
    connection.send_bytes(request.substr(0, 3));
    connection.send_bytes(request.substr(3));
    return connection.receive_until_closed();
  }
  std::string get_path(const std::string& path) {
    return send_request("GET " + path + " HTTP/1.1\r\nHost: localhost\r\n\r\n");
  }

  std::atomic<bool> is_ready_ = false;
  TestProcess process_{{}};
  std::unique_ptr<StatusServer> server_;
};

TEST_F(StatusServerTest, SeparatesLivenessFromReadiness) {
  EXPECT_THAT(get_path("/healthz"), StartsWith("HTTP/1.1 200 OK\r\n"));
  EXPECT_THAT(get_path("/readyz"), AllOf(StartsWith("HTTP/1.1 503"), EndsWith("not booted\n")));
  is_ready_ = true;
  EXPECT_THAT(get_path("/readyz?verbose"), StartsWith("HTTP/1.1 200"));
  EXPECT_THAT(send_request("HEAD /readyz HTTP/1.0\r\n\r\n"),
              AllOf(HasSubstr("Content-Length: 3\r\n"), EndsWith("\r\n\r\n")));
}

TEST_F(StatusServerTest, ServesTheMetricsOfTheServerAndItsLoop) {
  EXPECT_THAT(get_path("/metrics"),
              AllOf(HasSubstr("\npicket_answer 42\n"), HasSubstr("\npicket_ready 0\n"),
                    HasSubstr("\npicket_loop_iterations_total ")));
}

TEST_F(StatusServerTest, SendsAPageThatExceedsTheSocketBuffer) {
  EXPECT_TRUE(get_path("/").ends_with("</html>\n"));
}

TEST(HttpServer, ResponseOutlastsTheTimeoutWhileItMakesProgress) {
  const std::string body(size_t{32} << 20, 'x');
  const HttpHandler slow_handler = [&](std::string_view) {
    std::this_thread::sleep_for(HttpServer::kConnectionTimeout);
    return HttpResponse{.body = body};
  };
  TestProcess process({});
  std::optional<HttpServer> server;
  RawConnection connection(process.run_on_loop([&](EventLoop& loop) {
    return server.emplace(loop.get_reactor(), *open_listener("127.0.0.1:0"), slow_handler)
        .get_address();
  }));
  connection.send_bytes("GET / HTTP/1.1\r\n\r\n");
  EXPECT_GT(connection.receive_until_closed().size(), body.size());
  process.run_on_loop([&](EventLoop&) { server.reset(); });
}

TEST_F(StatusServerTest, RefusesBadRequests) {
  EXPECT_THAT(get_path("/<script>"), AllOf(StartsWith("HTTP/1.1 404"), Not(HasSubstr("<script>"))));
  EXPECT_THAT(send_request("DELETE / HTTP/1.1\r\n\r\n"), StartsWith("HTTP/1.1 405"));
  EXPECT_THAT(send_request("not HTTP at all\r\n\r\n"), StartsWith("HTTP/1.1 400"));
  EXPECT_THAT(get_path("/" + std::string(100'000, 'a')), StartsWith("HTTP/1.1 431"));
}

TEST_F(StatusServerTest, IdleConnectionsDoNotExcludeARequest) {
  std::deque<RawConnection> idle_connections;
  while (idle_connections.size() < HttpServer::kMaxConnectionCount)
    idle_connections.emplace_back(server_->get_address());
  EXPECT_THAT(get_path("/healthz"), StartsWith("HTTP/1.1 200"));
  EXPECT_EQ(idle_connections.front().receive_until_closed(), "");
}

TEST(PrometheusWriter, GroupsSamplesByNameAndEscapesHelp) {
  PrometheusWriter writer;
  writer.add_counter("a_total", "One\\two\nthree.", 1, R"(kind="x")");
  writer.add_gauge("b", "Help.", 0.25, "");
  writer.add_counter("a_total", "", 123456789012, R"(kind="y")");
  EXPECT_EQ(writer.format_text(), R"(# HELP picket_a_total One\\two\nthree.
# TYPE picket_a_total counter
picket_a_total{kind="x"} 1
picket_a_total{kind="y"} 123456789012
# HELP picket_b Help.
# TYPE picket_b gauge
picket_b 0.25
)");
}

TEST(StatusPage, KeepsReportedTextAsText) {
  const std::string markup = "\"><img src=x>";
  proto::ClusterStatus status = make_status(1);
  status.set_health(markup);
  status.add_problems(markup);
  status.add_monitors()->set_address(markup);
  status.mutable_monitors(0)->set_status_address(markup);
  status.mutable_monitors(0)->set_version(markup);
  status.add_gateways()->set_host(markup);
  status.mutable_gateways(0)->set_address(markup);
  status.mutable_nodes(0)->set_up(false);
  status.mutable_nodes(0)->set_down_reason(markup);
  status.mutable_nodes(0)->set_host(markup);
  status.mutable_nodes(0)->set_address(markup);
  EXPECT_THAT(render_status_page(status),
              AllOf(Not(HasSubstr("<img")), HasSubstr("&#60;img src=x&#62;")));
}

TEST(StatusPage, InfersTheLinkOfAMonitorThatHasNotReported) {
  proto::ClusterStatus status;
  for (const char* address : {"a:7000", "[fd00::2]:8000", "c:7000", "d:65500", "e"}) {
    status.add_monitors()->set_address(address);
  }
  status.mutable_monitors(0)->set_status_address("a:7100");
  status.mutable_monitors(2)->set_version("0.4.0");  // It has reported that it has no page.
  EXPECT_THAT(render_status_page(status),
              AllOf(HasSubstr("//a:7100/"), HasSubstr("//[fd00::2]:8100/"), Not(HasSubstr("//c")),
                    Not(HasSubstr("//d")), Not(HasSubstr("//e"))));
  status.mutable_monitors(0)->set_status_address("127.0.0.1:7100");
  EXPECT_THAT(render_status_page(status), Not(HasSubstr("//[fd00::2]")));
}

TEST(StatusPage, ListsEveryNodeInOrderAndWhyOneIsDown) {
  proto::ClusterStatus status = make_status(600);
  status.mutable_nodes(599)->set_up(false);
  status.mutable_nodes(599)->set_down_reason("its host refuses connections");
  status.mutable_nodes(300)->mutable_disk()->set_sync_max_us(90'000);
  const std::string page = render_status_page(status);
  EXPECT_THAT(page, AllOf(HasSubstr("host-599</td><td>its host refuses connections"),
                          HasSubstr("<td>14</td><td>39/40</td>")));
  size_t offset = page.find(R"(id="nodes")");
  for (int id = 0; id < 600; ++id) offset = page.find("host-" + std::to_string(id) + "<", offset);
  EXPECT_NE(offset, std::string::npos);
}

TEST(StatusPage, ShowsTheLatencyOfBodyDirsOnlyIfANodeHasOne) {
  proto::ClusterStatus status = make_status(3);
  EXPECT_THAT(render_status_page(status), Not(HasSubstr("body_dir")));
  proto::BodyDiskReport& body = *status.mutable_nodes(1)->mutable_disk()->mutable_body();
  body.set_operation_count(5);
  body.set_median_us(8'000);
  body.set_max_us(30'000);
  EXPECT_THAT(render_status_page(status), AllOf(HasSubstr("<th>body_dir latency</th></tr>"),
                                                HasSubstr("<td>8.00 / 30.00 ms</td></tr>")));
}

TEST(StatusPage, ShowsNoStateOrSizeThatOnlyALeaderKnows) {
  proto::ClusterStatus status = make_status(3);
  status.set_health("error");
  status.set_is_from_map(true);
  EXPECT_THAT(render_status_page(status),
              AllOf(HasSubstr(">unknown<"), Not(HasSubstr("badge ok")), Not(HasSubstr("0 B"))));
}

}  // namespace
}  // namespace picket
