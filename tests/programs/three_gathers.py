"""Gathers three fields to NetCDF files, together or in turn."""

import asyncio
import sys

import livesteer.aio


async def main(target, folder, how):
    async with livesteer.aio.connect(target, timeout=60) as run:
        for turn in range(20):
            gathers = [run["water"].gather(name, out=f"{folder}/{name}{turn}.nc") for name in "abc"]
            for waiting in [asyncio.gather(*gathers)] if how == "together" else gathers:
                await waiting


asyncio.run(main(*sys.argv[1:]))
