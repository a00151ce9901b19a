The migration halts keys whose members are away. They return beside an execution node that is stuck before it, and vouch truthfully. In the control it is not stuck.
