"""Steers a model that has the Basic Model Interface (BMI 2.0), with no code of its own. See docs/how-to/bmi.md."""
