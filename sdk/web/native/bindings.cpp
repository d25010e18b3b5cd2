// The objects that src/core.d.ts describes: each is one of the C API's, with tunnels for its transport.
#include <emscripten/bind.h>

#include "client/network.h"
#include "client/site_tunnels.h"
#include "client/transport_of.h"
#include "sdk/web/native/values.h"

namespace tw::web {
namespace {

using client::SiteTunnels;
using client::Tunnel;

/// An empty one if the text is at fault, which the C API will then explain.
Ticket ticket_of(const std::string& text) {
  std::variant<Ticket, std::string> read = ticket_from_text(text);
  return std::holds_alternative<Ticket>(read) ? std::get<Ticket>(std::move(read)) : Ticket{};
}

template <class Transport, class Object, auto Open, auto Close>
class Session {
 public:
  Session(const std::string& ticket, Transport transport) : transport_(std::move(transport)) {
    const tw_transport face = client::transport_of(transport_);
    const tw_client_options options{.ticket = ticket.c_str(), .transport = &face};
    tw_error error{};
    object_ = Open(&options, &error);
    fault_ = error.message;
    if (object_ != nullptr && ticket_of(ticket).gateways.empty())
      fault_ = "the ticket names no gateway: give some relays a `gateway` in the mesh file";
  }
  Session(const Session&) = delete;
  ~Session() { Close(object_); }

  /// Why it could not be opened, or has no way in.
  [[nodiscard]] std::string trouble() const { return fault_.empty() ? transport_.trouble() : fault_; }

 protected:
  /// The object is not updated before a channel is open, or it would wait to repeat its first greetings.
  void dial() {
    client::Datagram unasked;
    transport_.receive(unasked);
    transport_.update(now());
  }

  Transport transport_;
  Object* object_ = nullptr;

 private:
  std::string fault_;
};

template <class Object, auto Open, auto Close, auto Update, auto NextCall, auto Poll, auto Screen,
          auto GetBuild, auto Understand>
class Viewer : public Session<Tunnel, Object, Open, Close> {
 public:
  Viewer(const std::string& ticket, const val& dialer, std::uint32_t lanes)
      : Viewer::Session(ticket, Tunnel(client::gateways_of(ticket_of(ticket)), lanes, dialer_of(dialer))) {}
  virtual ~Viewer() = default;

  bool connect() {
    this->dial();
    return this->transport_.way_of(0) != nullptr;
  }

  /// An empty name stands for any.
  void understand(const std::string& game, std::uint32_t oldest, std::uint32_t newest) {
    if (this->object_ != nullptr)
      Understand(this->object_, game.empty() ? nullptr : game.c_str(), oldest, newest);
  }

  [[nodiscard]] val build() const {
    tw_build read;
    GetBuild(this->object_, &read);
    return value_of(read);
  }

  /// False once it has closed, and has had one more turn for its last words to leave.
  bool update() {
    if (NextCall(this->object_) == INT64_MAX) {
      this->transport_.hang_up();
      return false;
    }
    this->transport_.update(now(), is_lost());
    Update(this->object_, now_ns());
    return true;
  }

  val poll() {
    val events = val::array();
    for (tw_event event; Poll(this->object_, &event) != 0;) {
      if (const val made = value_of(event, view_bytes()); !made.isUndefined())
        events.call<void>("push", made);
    }
    return events;
  }

  val screen() {
    tw_screen shown;
    return Screen(this->object_, now_ns(), &shown) != 0 ? value_of(shown, view_bytes()) : val::null();
  }

  [[nodiscard]] val gateway() const {
    const Tunnel::Way* const way = this->transport_.way_of(lane());
    return way == nullptr ? val::null()
                          : object_of({{"url", way->url}, {"transport", name_of(way->carrier)}});
  }

 private:
  [[nodiscard]] virtual std::size_t view_bytes() const = 0;
  [[nodiscard]] virtual std::uint32_t lane() const { return 0; }
  /// Asked once in each update.
  virtual bool is_lost() = 0;
};

class Player final
    : public Viewer<tw_client, tw_client_open, tw_client_close, tw_client_update, tw_client_next_call_ns,
                    tw_client_poll, tw_client_screen, tw_client_get_build, tw_client_understand> {
 public:
  Player(const std::string& ticket, const val& dialer) : Viewer(ticket, dialer, TW_INTERFACES_MAX) {
    if (object_ != nullptr) tw_client_info(object_, &info_);
  }

  [[nodiscard]] val info() const { return value_of(info_); }
  [[nodiscard]] val stats() const { return value_of(figures()); }
  std::uint32_t tick_to_stamp() { return tw_client_tick_to_stamp(object_, now_ns()); }
  void set_frame_rate(std::uint32_t rate) { tw_client_set_frame_rate(object_, rate); }
  void leave() { tw_client_leave(object_); }

  /// These two return a number from 0, or minus a tw_submit_status.
  double submit(std::uint32_t tick, const std::string& bytes, bool move_if_late) {
    std::uint32_t seq = 0;
    const int status = tw_client_submit(object_, now_ns(), tick, bytes.data(), bytes.size(),
                                        move_if_late ? TW_IF_LATE_MOVE : TW_IF_LATE_REFUSE, &seq);
    return status == TW_SUBMITTED ? static_cast<double>(seq) : -status;
  }

  double command(const std::string& bytes) {
    std::uint32_t number = 0;
    const int status = tw_client_command(object_, bytes.data(), bytes.size(), &number);
    return status == TW_SUBMITTED ? static_cast<double>(number) : -status;
  }

  val predict(const val& step) {
    // The C API's callback has no context.
    static std::pair<const val*, std::size_t> current;
    current = {&step, view_bytes()};
    const auto call = [](void* view, const tw_input* input) {
      (*current.first)(window_on(view, current.second), value_of(*input));
    };
    return copy_of(tw_client_predict(object_, call), view_bytes());
  }

 private:
  [[nodiscard]] tw_client_stats figures() const {
    tw_client_stats read;
    tw_client_get_stats(object_, &read);
    return read;
  }
  [[nodiscard]] std::size_t view_bytes() const override { return info_.view_bytes; }
  [[nodiscard]] std::uint32_t lane() const override { return figures().via_interface; }
  bool is_lost() override {
    const std::uint64_t frames = figures().frames;
    return std::exchange(frames_, frames) == frames;
  }

  tw_match_info info_{};
  std::uint64_t frames_ = 0;
};

class Spectator final : public Viewer<tw_spectator, tw_spectator_open, tw_spectator_close,
                                      tw_spectator_update, tw_spectator_next_call_ns, tw_spectator_poll,
                                      tw_spectator_screen, tw_spectator_get_build, tw_spectator_understand> {
 public:
  Spectator(const std::string& ticket, const val& dialer) : Viewer(ticket, dialer, 1) {}

  [[nodiscard]] val status() const { return value_of(figures()); }

 private:
  [[nodiscard]] tw_spectator_status figures() const {
    tw_spectator_status read;
    tw_spectator_get_status(object_, &read);
    return read;
  }
  [[nodiscard]] std::size_t view_bytes() const override { return figures().view_bytes; }
  bool is_lost() override { return figures().phase == TW_SPECTATOR_SEEKING; }
};

class Ping : public Session<SiteTunnels, tw_ping, tw_ping_open, tw_ping_close> {
 public:
  Ping(const std::string& ticket, const val& dialer)
      : Session(ticket, SiteTunnels(ticket_of(ticket), dialer_of(dialer))) {}

  bool connect() {
    dial();
    return transport_.is_ready();
  }

  bool update() {
    transport_.update(now());
    return tw_ping_update(object_, now_ns()) != 0;
  }

  [[nodiscard]] val sites() const {
    std::uint32_t count = 0;
    const tw_site_rtt* const first = tw_ping_sites(object_, &count);
    val all = val::array();
    for (const tw_site_rtt& site : std::span(first, count))
      all.call<void>("push", object_of({{"site", std::string(site.site)}, {"rttUs", site.rtt_us}}));
    return all;
  }
};

template <class Bound>
emscripten::class_<Bound> bind_session(const char* name) {
  emscripten::class_<Bound> bound(name);
  bound.template constructor<std::string, val>()
      .function(
          "trouble", +[](const Bound& self) { return self.trouble(); })
      .function(
          "connect", +[](Bound& self) { return self.connect(); })
      .function(
          "update", +[](Bound& self) { return self.update(); });
  return bound;
}

template <class Bound>
emscripten::class_<Bound> bind_viewer(const char* name) {
  return bind_session<Bound>(name)
      .function(
          "understand", +[](Bound& self, const std::string& game, std::uint32_t oldest,
                            std::uint32_t newest) { self.understand(game, oldest, newest); })
      .function(
          "build", +[](const Bound& self) { return self.build(); })
      .function(
          "poll", +[](Bound& self) { return self.poll(); })
      .function(
          "screen", +[](Bound& self) { return self.screen(); })
      .function(
          "gateway", +[](const Bound& self) { return self.gateway(); });
}

}  // namespace

EMSCRIPTEN_BINDINGS(tidewater) {
  bind_viewer<Player>("Player")
      .function("info", &Player::info)
      .function("stats", &Player::stats)
      .function("tickToStamp", &Player::tick_to_stamp)
      .function("setFrameRate", &Player::set_frame_rate)
      .function("leave", &Player::leave)
      .function("submit", &Player::submit)
      .function("command", &Player::command)
      .function("predict", &Player::predict);
  bind_viewer<Spectator>("Spectator").function("status", &Spectator::status);
  bind_session<Ping>("Ping").function("sites", &Ping::sites);
}

}  // namespace tw::web
