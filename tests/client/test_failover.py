"""The client's promises while gateways die, freeze, lag and refuse."""

import asyncio
import os
from functools import partial
from random import Random

import numpy as np
import pytest

import livesteer
from livesteer import BadRequest, Overloaded, Unauthorized, Unavailable
from livesteer.client import gateways
from livesteer.client.pipeline import ANSWER_S
from livesteer.front import tokens
from livesteer.log import Forgotten
from livesteer.wire import api
from tests.front.fake import serving, until


@pytest.fixture
async def three(tmp_path):
    async with serving(tmp_path, 3) as served:
        yield served


@pytest.fixture
async def one(tmp_path):
    async with serving(tmp_path) as served:
        yield served


def connect(served, **options):
    return livesteer.aio.connect(served.urls, served.token, **{"timeout": 30} | options)


def in_use(served, run) -> int:
    port = run.session.gateways.link.transport.get_extra_info("peername")[1]
    return served.urls.index(f"http://127.0.0.1:{port}")


async def logged(served) -> list[float]:
    return [command.args["value"] for command in await served.gateway.commands()]


def refuse_submits(gateway, error, when=lambda request: True):
    def intercept(request, respond):
        if taken := isinstance(request, api.Submit) and when(request):
            respond(api.Failure.of(request.id, error))
        return taken

    gateway.intercept = intercept


async def test_clients_spread_over_the_gateways(three):
    used = set()
    for seed in range(12):
        async with connect(three, random=Random(seed)) as run:
            used.add(in_use(three, run))
    assert used == {0, 1, 2}


@pytest.mark.parametrize("fault", ["killed", "frozen"])
async def test_a_query_outlives_its_gateway_and_carries_what_was_seen(three, fault):
    async with connect(three) as run:
        three.world.step = 9
        await (await run["water"].add("level", 1.0)).wait()
        await run["water"].echo()
        first = in_use(three, run)
        three.cables[first].freeze()
        query = asyncio.create_task(run["water"].echo("hello"))
        await asyncio.sleep(0.01)
        if fault == "killed":
            three.cables[first].cut(stay=True)
        assert (await query).value == {"text": "hello"}
        assert in_use(three, run) != first
        assert three.gateways[in_use(three, run)].requests[-1].seen == api.Seen(1, 9, 1)


@pytest.mark.parametrize("fault", ["killed", "frozen"])
async def test_a_client_goes_back_to_its_first_gateway_once_that_is_fit(three, fault):
    async def ask_until(condition):
        async with asyncio.timeout(30):
            while not condition():
                await run["water"].echo()
                await asyncio.sleep(0.01)

    async with connect(three) as run:
        home = run.session.gateways.peers[0]
        await ask_until(lambda: run.session.gateways.link is home.link)
        first = in_use(three, run)
        cable, three.gateways[first].fit = three.cables[first], False
        cable.cut(stay=True) if fault == "killed" else cable.freeze()
        await run["water"].add("level", 1.0)
        cable.broken = False
        cable.thaw()
        for _ in range(2):
            await ask_until(lambda asked_at=home.asked_at: home.asked_at > asked_at and home.ready and not home.pinged)
            assert in_use(three, run) != first
        three.gateways[first].fit = True
        await ask_until(lambda: in_use(three, run) == first)
        await run["water"].add("level", 2.0)
    assert await logged(three) == [1.0, 2.0]


async def test_connecting_passes_over_frozen_and_dead_gateways(three):
    three.cables[0].freeze()
    three.cables[1].cut(stay=True)
    for seed in range(3):
        async with connect(three, random=Random(seed)) as run:
            assert in_use(three, run) == 2


async def test_slow_gateways_cause_no_reconnections(three):
    async with connect(three) as run:
        for cable in three.cables:
            cable.delay_s = gateways.SILENCE_S * 0.7
        await asyncio.gather(*(run["water"].echo() for _ in range(20)))
        await run["water"].add("level", 1.0)
    assert max(cable.dials for cable in three.cables) == 1
    assert all(gateway.counters["Query"] <= 20 for gateway in three.gateways)
    assert await logged(three) == [1.0]


async def test_a_slow_request_on_a_live_gateway_is_not_repeated(three):
    async with connect(three) as run:
        gateway, loop = three.gateways[in_use(three, run)], asyncio.get_running_loop()
        gateway.intercept = lambda request, respond: loop.call_later(1.2, gateway.serve, None, request, respond)
        await run["water"].echo()
    assert sum(gateway.counters["Query"] for gateway in three.gateways) == 1


@pytest.mark.parametrize("then", ["answers", "freezes"])
async def test_an_overdue_query_moves_alone_and_the_rest_follow_only_if_their_gateway_falls_silent(three, then):
    async with connect(three) as run:
        index, held = in_use(three, run), []
        gateway = three.gateways[index]
        gateway.intercept = lambda request, respond: held.append((request, respond)) or True
        patient = asyncio.gather(*(run["water"].echo(str(number), timeout=300) for number in range(10)))
        await run["water"].echo(timeout=6)
        await asyncio.sleep(0.2)
        assert sum(it.counters["Query"] for it in three.gateways if it is not gateway) == 1
        if then == "freezes":
            three.cables[index].freeze()
        for request, respond in held:
            gateway.serve(None, request, respond)
        async with asyncio.timeout(15):  # before they are overdue themselves
            assert [it.value["text"] for it in await patient] == list("0123456789")


@pytest.mark.parametrize("answer", ["unavailable", "nothing"])
async def test_a_gateway_that_is_up_but_cut_off_is_left(three, answer):
    def cut_off(request, respond):
        if answer == "unavailable":
            respond(api.Failure.of(request.id, Unavailable("no station is connected")))
        return True

    for ask in (lambda water: water.add("level", 1.0), lambda water: water.echo(timeout=4)):
        async with connect(three) as run:
            gateway = three.gateways[in_use(three, run)]
            gateway.intercept = cut_off
            await ask(run["water"])
            gateway.intercept = lambda request, respond: False
    assert await logged(three) == [1.0]


@pytest.mark.parametrize("seed", range(4))
async def test_pipelined_commands_are_logged_once_and_in_order_through_faults(three, seed):
    random = Random(seed)
    async with connect(three, random=Random(seed)) as run:
        acks, faults = [], 0
        for n in range(900):
            acks.append(run["water"].add("level" if n % 50 else "nothing", float(n)))
            if n % 60 == 30:
                while not run.session.gateways.link:
                    await asyncio.sleep(0.005)
                cable, faults = three.cables[in_use(three, run)], faults + 1
                random.choice([cable.down.clear, cable.up.clear, cable.thaw])()
                await asyncio.sleep(random.uniform(0, 0.01))
                random.choice([cable.cut, cable.cut, cable.thaw])()
                cable.thaw()
                await asyncio.sleep(0.03)
        answers = await asyncio.gather(*acks, return_exceptions=True)
    good = [n for n in range(900) if n % 50]
    assert faults == 15
    assert await logged(three) == good
    assert [answers[n].index for n in good] == list(range(1, len(good) + 1))
    assert all(isinstance(answers[n], BadRequest) for n in range(0, 900, 50))


@pytest.mark.parametrize("seed", range(int(os.environ.get("LIVESTEER_CLIENT_SEEDS", "3"))))
async def test_every_answer_about_a_command_is_true_under_mixed_faults(three, seed):
    random, loop = Random(seed), asyncio.get_running_loop()

    def meddle(gateway, request, respond):
        luck = random.random() if isinstance(request, api.Submit) else 1.0
        if luck < 0.04:
            error = random.choice(
                [Overloaded("busy", 0.01), Overloaded("busy", 9), BadRequest("no"), Unavailable("no")]
            )
            respond(api.Failure.of(request.id, error))
        elif luck < 0.06:  # logged, perhaps much later, while the client hears that nobody knows
            loop.call_later(random.uniform(0, 0.3), gateway.serve, gateway.callers[-1], request, lambda lost: None)
            respond(api.Failure.of(request.id, Unavailable("the log timed out")))
        return luck < 0.06

    for gateway in three.gateways:
        gateway.intercept = partial(meddle, gateway)
    async with connect(three, random=Random(seed)) as run:
        acks = []
        for n in range(150):
            acks.append(run["water"].add("level", n, timeout=random.choice([0.05, 0.2, 60, 60])))
            if random.random() < 0.3:
                cable = random.choice(three.cables)
                random.choice([cable.cut, cable.up.clear, cable.down.clear, cable.thaw])()
                loop.call_later(0.15, cable.thaw)
                await asyncio.sleep(random.uniform(0, 0.03))
        indices = {}
        for n, answer in enumerate(await asyncio.gather(*acks, return_exceptions=True)):
            ticket = answer.ticket if isinstance(answer, livesteer.SteeringError) else answer
            if ticket is not None and not await ticket.withdraw():
                indices[n] = ticket.index
    await asyncio.sleep(0.35)
    assert await logged(three) == list(indices)
    assert list(indices.values()) == list(range(1, len(indices) + 1)) and indices


async def test_copies_held_in_a_frozen_gateway_change_nothing_when_it_wakes(three):
    async with connect(three) as run:
        first = in_use(three, run)
        three.cables[first].freeze()
        await asyncio.gather(*(run["water"].add("level", float(n)) for n in range(10)))
        three.cables[first].thaw()
        await until(lambda: three.gateways[first].counters["Submit"] == 10)
        await run["water"].add("level", 10.0)
    assert await logged(three) == list(range(11))


@pytest.mark.parametrize("lost", ["up", "down"])
async def test_a_command_in_doubt_carries_its_ticket_and_is_settled_first(one, lost):
    async with connect(one) as run:
        water, cable = run["water"], one.cables[0]
        getattr(cable, lost).clear()
        with pytest.raises(Unavailable, match="not known whether") as doubt:
            await water.add("level", 1.0, timeout=0.2)
        with pytest.raises(Unavailable, match="never apply") as unsent:
            await water.add("level", 2.0, timeout=0.1)
        assert doubt.value.ticket.index is None and unsent.value.ticket is None
        third = water.add("level", 3.0)
        cable.cut()
        cable.thaw()
        assert (await third).index == 2
        assert (await doubt.value.ticket.wait()).index == 1
    assert await logged(one) == [1.0, 3.0]


@pytest.mark.parametrize("lost", ["up", "down"])
async def test_withdrawing_works_only_on_a_command_that_is_not_logged(one, lost):
    async with connect(one) as run:
        getattr(one.cables[0], lost).clear()
        with pytest.raises(Unavailable) as doubt:
            await run["water"].add("level", 1.0, timeout=0.2)
        await until(lambda: one.gateway.log.head == (lost == "down"))
        one.cables[0].cut(stay=True)
        one.cables[0].thaw()
        withdrawn = asyncio.create_task(doubt.value.ticket.withdraw())
        await asyncio.sleep(0.05)
        one.cables[0].broken = False
        assert await withdrawn == (lost == "up")
        await run["water"].add("level", 2.0)
    assert await logged(one) == ([2.0] if lost == "up" else [1.0, 2.0])


async def test_a_withdrawal_that_times_out_promises_nothing(one):
    async with connect(one) as run:
        one.cables[0].down.clear()
        with pytest.raises(Unavailable) as doubt:
            await run["water"].add("level", 1.0, timeout=0.2)
        await until(lambda: one.gateway.log.head == 1)
        with pytest.raises(Unavailable, match="not known") as still:
            await doubt.value.ticket.withdraw(0.1)
        assert "never" not in str(still.value)
        one.cables[0].thaw()


async def test_overload_delays_commands_and_keeps_their_order(one):
    refusals = iter([True, False, True, True])
    refuse_submits(one.gateway, Overloaded("busy", 0.01), lambda request: next(refusals, False))
    async with connect(one) as run:
        await asyncio.gather(*(run["water"].add("level", float(n)) for n in range(6)))
    assert await logged(one) == list(range(6))


async def test_a_burst_that_meets_lasting_overload_is_refused_and_not_resent_whole(one):
    """A command may end in doubt only if this process was held up while it was out, and must then be refused too."""
    refuse_submits(one.gateway, Overloaded("busy", 0.01))
    clock, held_up_s = asyncio.get_running_loop().time, 0.0
    async with connect(one) as run:
        acks = [run["water"].add("level", float(n), timeout=2) for n in range(600)]
        answers, last_second = asyncio.gather(*acks, return_exceptions=True), clock() + 1
        while not answers.done():
            before = clock()
            await asyncio.sleep(0.002)
            if clock() > last_second:
                held_up_s = max(held_up_s, clock() - before)
        in_doubt = [answer for answer in answers.result() if not isinstance(answer, Overloaded)]
        assert len(in_doubt) <= (2 if held_up_s > ANSWER_S / 5 else 0)
        for answer in in_doubt:
            assert isinstance(answer, Unavailable)
            with pytest.raises(Overloaded):
                await answer.ticket.settle()
    assert one.gateway.counters["Submit"] < 1200 and await logged(one) == []


async def test_commands_turned_away_behind_one_in_doubt_are_refused_and_never_apply(one):
    held = []

    def intercept(request, respond):
        if taken := isinstance(request, api.Submit):
            held.append((request, respond)) if request.seq == 1 else respond(api.Failure.of(request.id, busy))
        return taken

    busy, one.gateway.intercept = Overloaded("busy", 0.01), intercept
    async with connect(one) as run:
        acks = [run["water"].add("level", float(n), timeout=1) for n in range(20)]
        first, *others = await asyncio.gather(*acks, return_exceptions=True)
        assert {type(answer) for answer in others} == {Overloaded}
        one.gateway.intercept = lambda request, respond: False
        for request, respond in held:
            respond(api.Failure.of(request.id, Unavailable("lost")))
        assert await first.ticket.settle() == 1
        await run["water"].add("level", 99.0)
    assert await logged(one) == [0, 99]


async def test_a_command_turned_away_at_the_door_never_applies_and_its_successors_do(one):
    refuse_submits(one.gateway, Overloaded("busy", 99.0), lambda request: request.args["value"] == 1)
    async with connect(one) as run:
        acks = [run["water"].add("level", float(n)) for n in range(4)]
        answers = await asyncio.gather(*acks, return_exceptions=True)
    assert isinstance(answers[1], Overloaded) and answers[1].retry_after == 99.0
    assert await logged(one) == [0, 2, 3]


@pytest.mark.parametrize("error", [Overloaded("busy", 0.01), BadRequest("no"), Unauthorized("no")])
async def test_a_refusal_is_not_reported_while_another_copy_may_apply(one, error):
    async with connect(one) as run:
        one.cables[0].down.clear()
        ack = run["water"].add("level", 1.0, timeout=0.8)
        await until(lambda: one.gateway.log.head == 1)
        refuse_submits(one.gateway, error)
        one.cables[0].cut()
        one.cables[0].thaw()
        with pytest.raises(Unavailable) as doubt:
            await ack
        one.gateway.intercept = lambda request, respond: False
        assert await doubt.value.ticket.settle() == 1


async def test_a_client_that_the_log_forgot_goes_on_under_a_new_name(one):
    async with connect(one) as run:
        old = (await run["water"].add("level", 0.0)).client
        refuse_submits(one.gateway, Forgotten("who?"), lambda request: request.client == old)
        tickets = await asyncio.gather(*(run["water"].add("level", float(n)) for n in (1, 2)))
        assert [ticket.seq for ticket in tickets] == [1, 2]
        assert one.gateway.requests[-1].born == 1
    assert await logged(one) == [0, 1, 2]


async def test_a_forgotten_client_does_not_repeat_a_command_that_may_be_logged(one):
    async with connect(one) as run:
        one.cables[0].down.clear()
        ack = run["water"].add("level", 1.0)
        await until(lambda: one.gateway.log.head == 1)
        old = one.gateway.requests[-1].client
        refuse_submits(one.gateway, Forgotten("who?"), lambda request: request.client == old)
        one.cables[0].cut()
        one.cables[0].thaw()
        with pytest.raises(Unavailable, match="not known whether"):
            await ack
        await run["water"].add("level", 2.0)
    assert await logged(one) == [1, 2]


async def test_a_command_first_sent_after_a_restore_is_not_left_in_doubt_by_a_repeat(one):
    async with connect(one) as run:
        await run["water"].add("level", 1.0)
        await one.gateway.log.begin_epoch(1)
        one.cables[0].cut()
        await run.status()
        setbacks = iter([True])
        refuse_submits(one.gateway, Unavailable("not yet"), lambda request: next(setbacks, False))
        assert (await run["water"].add("level", 2.0)).index == 2
    assert await logged(one) == [1, 2]


async def test_a_resend_ignores_later_changes_to_the_arguments(one):
    async with connect(one) as run:
        one.cables[0].up.clear()
        values = np.zeros(3)
        ack = run["water"].scatter("level", values)
        values[:] = 7
        one.cables[0].cut()
        one.cables[0].thaw()
        await ack
    assert (await one.gateway.commands())[0].args["values"].tolist() == [0, 0, 0]


async def test_another_run_at_the_same_address_is_refused(one):
    async with connect(one) as run:
        one.gateway.cluster.run_id = "run-2"
        one.cables[0].cut()
        with pytest.raises(Unavailable, match="serves run run-2, not run-1"):
            await run["water"].echo()
    assert one.gateway.counters["Query"] == 0


async def test_revoking_a_token_ends_its_open_connection(three):
    async with connect(three) as run:
        tokens.revoke(three.folder, "ada")
        with pytest.raises((Unauthorized, Unavailable), match="revoked"):
            await run["water"].add("level", 1.0)
        with pytest.raises(Unauthorized, match="revoked"):
            await run["water"].echo()
    assert await logged(three) == []


async def test_closing_sends_what_is_queued_and_fails_what_is_waiting(one):
    async with connect(one) as run:
        poll = run.session.request(api.Query(0, "water", "echo", step_min=99), 30)
        water = run["water"]
        acks = [water.add("level", float(n)) for n in range(300)]
    assert [ack.result().index for ack in acks] == list(range(1, 301))
    with pytest.raises(Unavailable, match="closed"):
        await poll
    with pytest.raises(Unavailable, match="closed"):
        await water.echo()


async def test_errors_say_what_is_wrong_with_each_gateway(three):
    three.cables[0].close()
    three.cables[1].freeze()
    three.cables[2].cut(stay=True)
    with pytest.raises(Unavailable) as error:
        await connect(three, timeout=1.5)
    assert all(words in str(error.value) for words in ("nothing is listening", "silent", "closed the connection"))
