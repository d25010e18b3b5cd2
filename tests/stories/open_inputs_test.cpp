// An authority can come by a player's inputs without the acknowledgements that went with them.
#include "protocol/down.h"
#include "protocol/input_coding.h"
#include "tests/stories/handmade.h"
#include "tests/stories/stage.h"

namespace tw::sim {
namespace {

TEST(OpenInputs, FramesStayWellFormedWhenKeptInputsOutrunTheAcknowledgements) {
  Stage stage;
  const reply::Created created = stage.create(stage.lobby(1));
  Handmade client(stage, {created.match, 0, ConnectionId{7}}, created.tickets[0].key,
                  stage.seat(created.match, 0));
  const auto send = [&](std::uint32_t first_open, std::uint32_t end) {
    Bytes run;
    Input previous;
    for (std::uint32_t seq = first_open; seq < end; ++seq) {
      const Input input{Tick{1 + seq}};
      Writer writer(run);
      write_input(writer, std::exchange(previous, input), input);
    }
    client.say(encode(up::Message{up::Inputs{.primary = true, .first_open = {first_open}, .run = run}}));
    stage.run_for(100ms);
  };
  InputSeq judged_end;
  client.on_message = [&](const down::Message& message) {
    if (const auto* const frame = std::get_if<down::Frame>(&message))
      judged_end = frame->tail.first_verdict + frame->tail.verdict_count;
  };
  client.greet(1);
  client.say(encode(up::Message{up::Join{}}));
  stage.run_for(3s);
  send(40, 100);
  send(0, 40);
  stage.run_for(500ms);
  EXPECT_EQ(judged_end.value, 100U);
}

}  // namespace
}  // namespace tw::sim
