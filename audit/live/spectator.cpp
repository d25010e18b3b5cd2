#include "audit/live/spectator.h"

namespace audit {

Spectator::Spectator(const std::string& ticket, Time delay, const Network& network, Lineage& lineage)
    : Viewer(network, lineage),
      transport_{.context = this,
                 .interface_count = 1,
                 .send = [](void* self, uint32_t, const tw_address* to, const uint8_t* data, uint32_t size) {
                   static_cast<Spectator*>(self)->pass_out(datagram_to(*to, {data, size}));
                 }} {
  const tw_client_options options = {.ticket = ticket.c_str(), .transport = &transport_};
  tw_error error;
  spectator_ = tw_spectator_open(&options, &error);
  log_.player = kSpectator;
  log_.delay = delay;
  if (spectator_ == nullptr) note_refusal(error);
}

Spectator::~Spectator() {
  if (spectator_ != nullptr) tw_spectator_close(spectator_);
}

Time Spectator::watch() {
  if (is_closed()) return kNever;
  while (const auto datagram = socket_.receive()) {
    if (!pass_in(*datagram)) continue;
    tw_spectator_receive(spectator_, now().count(), datagram->bytes.data(),
                         static_cast<uint32_t>(datagram->bytes.size()));
    take_events();
  }
  tw_spectator_update(spectator_, now().count());
  take_events();
  return std::min(Time(tw_spectator_next_call_ns(spectator_)), kNever);
}

void Spectator::take_events() {
  for (tw_event event; tw_spectator_poll(spectator_, &event) != 0;) {
    if (event.kind == TW_EVENT_FRAME) log_.oddities.emplace_back("it was shown a provisional state");
    note_shared(event);
  }
}

}  // namespace audit
