"""Where a step's time goes on each machine, in steered and in bare turns, and where a query's wait goes.

Each rank notes its own steps (`marks`). Its machine joins the notes of its ranks and sends them to the client, which
sets the machines side by side (`breakdown`). Nothing is written or sent until the turns have ended.
"""
