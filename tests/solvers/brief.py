"""A solver with no objects, which closes after one step."""

import livesteer

steering = livesteer.attach()
steering.apply(1)
steering.publish(1, 1.0)
steering.close()
