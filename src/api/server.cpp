#include "api/server.h"

#include <httplib.h>

#include <future>

#include "api/routes.h"

namespace tw::api {

/// A thread serves one connection at a time, and waits there for the relay's reply.
class Server::Parts {
 public:
  static constexpr std::size_t kThreads = 2048;

  Parts(const Settings& settings, std::shared_ptr<const Context> context, Ask ask)
      : context_(std::move(context)), ask_(std::move(ask)) {
    http_.new_task_queue = [] { return new httplib::ThreadPool(kThreads); };
    http_.set_tcp_nodelay(true).set_keep_alive_max_count(1'000'000).set_payload_max_length(kBodyBytesMax);
    http_.set_socket_options([this](int socket) { listener_ = socket; });
    const auto serve = [this](const httplib::Request& in, httplib::Response& out) {
      const HttpResponse response = answer({in.method,
                                            in.path,
                                            {in.params.begin(), in.params.end()},
                                            in.get_header_value("Authorization"),
                                            in.body});
      out.status = response.status;
      for (const auto& [name, value] : response.headers) out.set_header(name, value);
      out.set_content(response.body, response.content_type);
    };
    http_.Get(".*", serve).Post(".*", serve);
    const std::string address = settings.address.to_string();
    const std::string host = address.substr(0, address.rfind(':'));
    port_ = settings.address.port;
    if (port_ == 0 ? (port_ = http_.bind_to_any_port(host)) < 0 : !http_.bind_to_port(host, port_)) {
      throw std::runtime_error("cannot listen on " + address);
    }
    listen(listener_, SOMAXCONN);  // The library was built with a backlog of 5.
    thread_ = std::jthread([this] { http_.listen_after_bind(); });
    while (!http_.is_running()) std::this_thread::yield();
  }
  ~Parts() { http_.stop(); }

  [[nodiscard]] std::uint16_t port() const { return static_cast<std::uint16_t>(port_); }
  void use(std::shared_ptr<const Context> context) { context_ = std::move(context); }

 private:
  HttpResponse answer(const HttpRequest& request) {
    const std::shared_ptr<const Context> context = context_;
    auto outcome = route(request, *context, Random(fresh_secret())());
    if (auto* response = std::get_if<HttpResponse>(&outcome)) return std::move(*response);
    auto& question = std::get<Question>(outcome);
    const auto promise = std::make_shared<std::promise<Reply>>();
    auto future = promise->get_future();
    ask_(std::move(question.request), [promise](Reply reply) { promise->set_value(std::move(reply)); });
    return question.render(future.get(), *context);
  }

  std::atomic<std::shared_ptr<const Context>> context_;
  Ask ask_;
  httplib::Server http_;
  int listener_ = -1;
  int port_ = 0;
  std::jthread thread_;
};

Server::Server(const Settings& settings, std::shared_ptr<const Context> context, Ask ask)
    : parts_(std::make_unique<Parts>(settings, std::move(context), std::move(ask))) {}

Server::~Server() = default;

std::uint16_t Server::port() const {
  return parts_->port();
}

void Server::use(std::shared_ptr<const Context> context) {
  parts_->use(std::move(context));
}

}  // namespace tw::api
